#!/bin/bash
# A node has 256 ranks, and its node server a hard limit of 1,024 descriptors. `stop_for` stops as many as it can resume. `resume`
# then leaves none stopped, also while another client reads stacks. With trigger=0 nobody reads.
. "$CASE_COMMON"
trigger=1
compile_c program <<< 'int main(void) { for (;;) pause(); }'
start_job 256 ./program
wait_until_idle
ulimit -n 1024
start_session
while ((trigger)); do tgfs read jobs/job/@all/stack &> /dev/null || true; done &
for round in {1..15}; do
  tgfs write jobs/job/@all/ctl 'stop_for 1h' &> /dev/null || true
  run_tgfs write jobs/job/@all/ctl resume
  expect_equal "stopped ranks in round $round after <$output>" 0 "$(cat /proc/[0-9]*/stat 2> /dev/null | grep -c ') T ')"
done
