#!/bin/bash
# gdb steps one stopped rank and detaches, which leaves it stopped at another instruction. That is still the session's
# stop, so the end of its lease or `down` resumes it.
# user: root
# packages: gdb
. "$CASE_COMMON"
trigger=1
compile_c spin -g <<< 'int main(void) { for (volatile long count = 0;; count++); }'
start_job 2 ./spin
start_session
run_tgfs write jobs/job/0/ctl stop
expect_status 0
run_tgfs write jobs/job/1/ctl 'stop_for 1h'
expect_status 0
for pid in "${rank_pids[@]}"; do
  run_command gdb -nx -batch -p "$pid" -ex "stepi $((trigger ? 1 : 0))" -ex "stepi $((trigger ? 1 : 0))"
  expect_output detached
done
wait_until has_states TT "${rank_pids[@]}"
run_tgfs write jobs/job/1/ctl release
expect_status 0
poll_until 5 has_states TR "${rank_pids[@]}" || fail_case "expected TR after release, got $(get_states "${rank_pids[@]}")"
run_tgfs down
poll_until 5 has_states RR "${rank_pids[@]}" || fail_case "expected RR after down, got $(get_states "${rank_pids[@]}")"
