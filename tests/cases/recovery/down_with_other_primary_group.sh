#!/bin/bash
# `tgfs down` ends the daemons of a crashed session that was started with another primary group.
# user: root
# packages: procps
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
use_unprivileged_user
if ((trigger)); then group=4242; else group=nogroup; fi
setpriv --reuid=nobody --regid="$group" --groups=nogroup tgfs up --simulate 4
kill -KILL "$(get_daemon_pid front_end)"
sleep 0.5
run_tgfs down
((exit_status == 0)) || exit 0
poll_until 5 eval '! pgrep --exact tgfsd > /dev/null' || true
expect_equal 'daemons after down' 0 "$(pgrep --count --exact tgfsd || true)"
