#!/bin/bash
# The session directory is on a file system that hangs. A read on the mount needs nothing from it, and returns.
# user: root
# packages: bindfs fuse3
. "$CASE_COMMON"
trigger=1
mkdir storage remote
bindfs -f storage remote &
file_server_pid=$!
wait_until mountpoint -q remote
export TGFS_SESSION=$PWD/remote/session
start_job 1 sleep 600
start_mounted_session
pids="$(get_daemon_pid front_end) $(get_daemon_pid login)"
((!trigger)) || kill -STOP "$file_server_pid"
sleep 4
cat mnt/jobs/job/@all:timeout=2s/cmdline > result 2>&1 &
poll_until 12 test -s result || fail_case "no result 12 s after a read with timeout=2s; the daemons wait in $(for pid in $pids; do cat "/proc/$pid/wchan"; echo; done)"
output=$(tr -d '\0' < result)
expect_output '^complete'
