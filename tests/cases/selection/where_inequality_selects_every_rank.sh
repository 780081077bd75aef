#!/bin/bash
# `cpu_percent` always has a decimal, and `scheduler_state` is one letter. A `!=` with a value that no process can have is
# refused, as it is for `rank` and `state`, or excludes the idle ranks. With trigger=0 the values are `0.0` and `S`.
. "$CASE_COMMON"
trigger=1
start_job 2 sleep 600
wait_until_idle
start_session
is_job_idle() { [[ $(tgfs read 'jobs/job/@all:where=cpu_percent=0.0/cmdline') == 'complete: 2 '* ]]; }
wait_until is_job_idle
expressions=('cpu_percent!=0.0' 'scheduler_state!=S')
((!trigger)) || expressions=('cpu_percent!=0' 'scheduler_state!=R,S')
for expression in "${expressions[@]}"; do
  run_tgfs write "jobs/job/@all:where=$expression/ctl" stop
  expect_equal "states after where=$expression" SS "$(get_settled_states "${rank_pids[@]}")"
done
