#!/bin/bash
# The close of a descriptor on the mount returns while a write on a duplicate is blocked. With trigger=0 no write is pending.
# It is a read-write descriptor of a single file: the close of other writers commits, or reports their failures.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir remote storage
touch storage/file
bindfs -f storage remote &
server_pid=$!
wait_until mountpoint -q remote
start_mounted_session --simulate 1 --export data=remote:rw
exec 3<> mnt/nodes/sim0/files/data/file
kill -STOP "$server_pid"
is_server_stopped() { ! grep -qv ') T ' /proc/"$server_pid"/task/*/stat; }
wait_until is_server_stopped
if ((trigger)); then echo line >&3; else sleep 80; fi &
((!trigger)) || wait_until grep -Eq 'request_wait_answer|fuse' /proc/$!/wchan
start_time_ms=$(get_time_ms)
exec 3>&-
expect_at_most 'duration in ms of the close, beside a write with a timeout of 5 s' 2500 $(($(get_time_ms) - start_time_ms))
has_states '[SD]' $! || fail_case 'the close returned only after the write'
