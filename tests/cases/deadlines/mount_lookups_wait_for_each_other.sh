#!/bin/bash
# One node's storage hangs, and several clients look files up in one directory of the mount. No lookup waits for the
# timeouts of the others.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir -p storage hosts/sim{0..1}
touch storage/rank{1..3}.log
echo started | tee storage/job.log > hosts/sim0/job.log
bindfs -f -o attr_timeout=0,entry_timeout=0 storage hosts/sim1 &
file_server_pid=$!
wait_until mountpoint -q hosts/sim1
start_mounted_session --simulate 2 --export 'data=hosts/{node}'
kill -STOP $file_server_pid
if ((trigger)); then
  for rank in 1 2 3; do cat mnt/nodes/@all/files/data/rank$rank.log & done
  sleep 0.3
fi
start_time=$(get_time_ms)
run_command cat mnt/nodes/@all/files/data/job.log
duration=$(($(get_time_ms) - start_time))
kill -CONT $file_server_pid
expect_output '^partial'
expect_at_most 'duration in ms of an open and a read with the timeout 5s' 10000 $duration
