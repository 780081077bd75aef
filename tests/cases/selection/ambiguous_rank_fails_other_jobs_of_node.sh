#!/bin/bash
# Rank 0 of one job is ambiguous. `jobs/@all/0` still reads rank 0 of the node's other job. With trigger=0 the rank is
# written as `@0`.
trigger=1
. "$CASE_COMMON"
job_name=healthy
start_job 1 sleep 600
job_name=ambiguous
start_rank 0 1 sleep 601
start_rank 0 1 sleep 602
wait_until_idle
start_session
rank=@0
if ((trigger)); then rank=0; fi
run_tgfs read "jobs/@all/$rank/cmdline"
expect_output '^partial: 1 of 1 members ok'
expect_output ENOTUNIQ
