#!/bin/bash
# One export of a node hangs, and is read through a named group of nodes. The node's other exports and `ctl` files still
# work through named groups.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir storage remote local
echo content | tee storage/file > local/file
bindfs -f -o attr_timeout=0,entry_timeout=0 storage remote &
file_server_pid=$!
wait_until mountpoint -q remote
start_session --simulate 1 --export "remote=$PWD/remote" --export "local=$PWD/local"
for group in first second; do tgfs mkdir groups/$group; tgfs write groups/$group/select nodes/@all; done
directory=nodes
if ((trigger)); then directory=groups/first; fi
kill -STOP $file_server_pid
run_tgfs read $directory/@all/files/remote/file
run_tgfs read groups/second/@all/files/local/file
read_status=$exit_status
run_tgfs write groups/second/@all/jobs/sim/0/ctl resume
kill -CONT $file_server_pid
expect_equal 'exit statuses of the read of the healthy export and of resume' '0 0' "$read_status $exit_status"
