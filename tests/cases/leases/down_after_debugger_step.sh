#!/bin/bash
# gdb attaches to four stopped ranks. It prints the backtraces of ranks 0 and 1, which keeps the marker, so `down` and `release`
# resume them. It steps ranks 2 and 3, which consumes the marker, so `release` fails, `down` names both, and `down --resume`
# resumes them. The lease of rank 4, which gdb holds, ends at the detach. With trigger=0 gdb steps no rank.
# user: root
# packages: gdb
. "$CASE_COMMON"
trigger=1
compile_c spin -g <<< 'int main(void) { for (volatile long count = 0;; count++); }'
start_job 5 ./spin
start_session
tgfs write jobs/job/@0,2/ctl stop
tgfs write jobs/job/@1,3/ctl 'stop_for 1h'
for rank in 0 1 2 3; do
  ((trigger && rank >= 2)) && gdb_command=stepi || gdb_command=backtrace
  run_command gdb -nx -batch -p "${rank_pids[rank]}" -ex $gdb_command -ex $gdb_command -ex $gdb_command
  expect_output detached
done
run_command gdb -nx -batch -p "${rank_pids[4]}" -ex "shell tgfs write jobs/job/@4/ctl 'stop_for 1h'"
expect_output complete
wait_until has_states TTTTR "${rank_pids[@]}"
run_tgfs write jobs/job/@4/ctl 'renew 1h'
expect_output ENOLCK
run_tgfs write jobs/job/@1/ctl release
expect_status 0
run_tgfs write jobs/job/@3/ctl release
((!trigger)) || expect_output ENOLCK
run_tgfs down
expect_status $((trigger ? 3 : 0))
if ((trigger)); then
  expect_output 'jobs/job/\[2-3\]'
  wait_until has_states RRTTR "${rank_pids[@]}"
  run_tgfs down --resume
  expect_status 0
fi
wait_until has_states RRRRR "${rank_pids[@]}"
