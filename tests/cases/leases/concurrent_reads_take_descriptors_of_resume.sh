#!/bin/bash
# With 256 ranks and 1,024 descriptors, `resume` leaves no rank stopped while another client keeps reading stacks.
# With trigger=0 nobody reads.
. "$CASE_COMMON"
trigger=1
compile_c program <<< 'int main(void) { for (;;) pause(); }'
start_job 256 ./program
wait_until_idle
ulimit -n 1024
start_session
while ((trigger)); do tgfs read jobs/job/@all/stack &> /dev/null || true; done &
for round in {1..3}; do
  run_tgfs write jobs/job/@all:timeout=30s/ctl 'stop_for 1h' > /dev/null
  run_tgfs write jobs/job/@all:timeout=30s/ctl resume
  expect_equal "stopped ranks in round $round after <$output>" 0 "$(awk '$3 == "T"' <(cat /proc/[0-9]*/stat 2> /dev/null || true) | wc -l)"
done
