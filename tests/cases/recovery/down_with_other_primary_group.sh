#!/bin/bash
# `tgfs up` runs with another primary group of the user, as after `newgrp`, and its front end crashes. `tgfs down` from
# the user's ordinary shell cannot read the daemons' environment, finds none of them, and exits with status 0 without a
# message. Expected: `down` ends every daemon, also if the front end is dead. An error or a partial status is accepted.
# user: root
# packages: procps
# expected_failure: strict
. "$CASE_COMMON"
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
