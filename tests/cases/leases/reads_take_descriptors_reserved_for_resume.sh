#!/bin/bash
# A node has 256 ranks, and its node server a hard limit of 1,024 descriptors. `stop_for` stops as many as it can resume. `resume`
# then leaves none stopped, also after a read of the stacks. With trigger=0 nobody reads.
. "$CASE_COMMON"
trigger=1
compile_c program <<< 'int main(void) { for (;;) pause(); }'
start_job 256 ./program
wait_until_idle
ulimit -n 1024
start_session
for round in {1..3}; do
  run_tgfs write jobs/job/@all:timeout=30s/ctl 'stop_for 1h' > /dev/null
  ((!trigger)) || run_tgfs read jobs/job/@all:timeout=30s/stack > /dev/null
  run_tgfs write jobs/job/@all:timeout=30s/ctl resume
  expect_equal "stopped ranks in round $round after <$output>" 0 "$(awk '$3 == "T"' <(cat /proc/[0-9]*/stat 2> /dev/null || true) | wc -l)"
done
