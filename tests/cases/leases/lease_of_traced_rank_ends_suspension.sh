#!/bin/bash
# A rank under strace has a lease. Another program sends SIGSTOP meanwhile, as `scontrol suspend` does. The rank stays
# stopped after `release`. With trigger=0 the rank has no tracer.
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
run_tgfs write jobs/job/@all/ctl 'stop_for 30s'
sleep 0.3
kill -STOP "${rank_pids[0]}"
step_count=$(wc -l < steps)
run_tgfs write jobs/job/@all/ctl release
sleep 0.5
expect_equal 'step count after release' "$step_count" "$(wc -l < steps)"
