#!/bin/bash
# `rm -r SESSION; tgfs up --mount mnt` fails because the old front end has not unmounted yet. The cleanup of the failed
# `up` then sends SIGKILL to that front end, which has the same tag, and a dead mount remains.
# user: root
# packages: fuse3
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
start_mounted_session
old_pid=$(get_daemon_pid front_end)
rm -r "$TGFS_SESSION"
((trigger)) || wait_until test ! -e "/proc/$old_pid"
run_tgfs up --mount mnt
wait_until test ! -e "/proc/$old_pid"
run_tgfs down
run_command ls mnt
expect_status 0
