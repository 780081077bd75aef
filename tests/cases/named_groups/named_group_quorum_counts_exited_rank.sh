#!/bin/bash
# `quorum=100%` admits a stop and a resume of a named group of live ranks, and refuses a stop after one rank has exited.
. "$CASE_COMMON"
trigger=1
compile_c program <<< 'int main(void) { for (;;) pause(); }'
start_job 2 ./program
wait_until_idle
start_session
run_tgfs mkdir groups/hang
run_tgfs write groups/hang/select jobs/job/@all
expect_status 0
for command in 'stop_for 60s' release stop resume; do
  run_tgfs write groups/hang/@all:quorum=100%/ctl "$command"
  expect_status 0
done
((trigger)) || exit 0
kill -KILL "${rank_pids[1]}"
wait "${rank_pids[1]}" || true
run_tgfs write groups/hang/@all:quorum=100%/ctl stop
expect_output 'quorum=100% is not met'
