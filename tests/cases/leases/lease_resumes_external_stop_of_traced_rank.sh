#!/bin/bash
# Another program has stopped a rank that runs under strace. The rank stays stopped after `tgfs stacks --stop`, and after
# a `stop_for` and its `release`. With trigger=0 the rank has no tracer.
# packages: strace
. "$CASE_COMMON"
trigger=1
compile_c program <<< 'int main(void) { for (;;) { write(1, "step\n", 5); usleep(20000); } }'
start_job 1 ./program > steps
start_session
if ((trigger)); then
  strace -o /dev/null -p "${rank_pids[0]}" &
  wait_until grep -q 'TracerPid:.[1-9]' "/proc/${rank_pids[0]}/status"
fi
kill -STOP "${rank_pids[0]}"
sleep 0.5
step_count=$(wc -l < steps)
run_tgfs write jobs/job/@all/ctl 'stop_for 30s'
expect_status 0
run_tgfs write jobs/job/@all/ctl release
sleep 0.5
expect_equal 'step count after release' "$step_count" "$(wc -l < steps)"
run_tgfs stacks job --stop
sleep 0.5
expect_equal 'step count after stacks --stop' "$step_count" "$(wc -l < steps)"
