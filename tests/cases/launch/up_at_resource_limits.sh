#!/bin/bash
# At an RLIMIT_NPROC that lets the daemons start but not join, `tgfs up` returns and leaves nothing.
# user: root
# timeout: 120
# packages: procps
. "$CASE_COMMON"
as_user=(setpriv --reuid=4243 --regid=4243 --clear-groups)
run_command prlimit --nproc=11 tgfs up
expect_status '[01]'
((exit_status == 1)) || run_tgfs down
# Only init can collect a reaper that has exited.
expect_equal processes '' "$(pgrep -a tgfs | grep -vF '[tgfs-reaper]' || true)"
