#!/bin/bash
# `rm -r SESSION; tgfs up --mount DIR` leaves no dead mount.
# user: root
# packages: fuse3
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
