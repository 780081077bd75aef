#!/bin/bash
# Rank 0 of one of two jobs has exited. `jobs/@all/0` is partial, and `quorum=100%` refuses a `stop` of it. With
# trigger=0 the rank is written as `@0`.
trigger=1
. "$CASE_COMMON"
job_name=first
start_job 2 sleep 600
job_name=second
start_job 2 sleep 600
wait_until_idle
kill "${rank_pids[2]}"
wait "${rank_pids[2]}" || true
start_session
rank=@0
if ((trigger)); then rank=0; fi
run_tgfs read "jobs/@all/$rank/cmdline"
expect_output '^partial'
expect_output '^missing_members: second'
run_tgfs write "jobs/@all:quorum=100%/$rank/ctl" stop
expect_output 'quorum=100% is not met'
