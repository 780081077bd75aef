#!/bin/bash
# One terminal follows a node's log with `tail -f`, and another empties the log with `: > LOG`. `tail` stops reading at
# the size that fstat gives, so it counts as an unfinished reader although it has every byte. The commit is refused at a
# close that the shell ignores: the command exits with 0, and every member keeps its content.
# With trigger=0 `tail` has ended before.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0..2}
seq 100 | tee hosts/sim{0..2}/job.log > /dev/null
start_mounted_session --simulate 3 --export 'logs=hosts/{node}:rw'
tail -f mnt/nodes/sim0/files/logs/job.log > followed &
follower_pid=$!
wait_until grep -qx 100 followed
((trigger)) || { kill $follower_pid; wait $follower_pid || true; }
wait_until_idle
for nodes in sim0 @all; do
  run_command bash -c ": > mnt/nodes/$nodes/files/logs/job.log"
  expect_status 0
  expect_equal "size of the log of sim0 after the truncation through $nodes" 0 "$(stat -c %s hosts/sim0/job.log)"
  seq 100 > hosts/sim0/job.log
done
