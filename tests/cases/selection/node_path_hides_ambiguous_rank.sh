#!/bin/bash
# Two live processes of one node claim rank 1. Below `nodes/NODE/jobs/`, the rank is left out without being named, and a
# `stop` of all ranks is complete while both processes run. With trigger=0 the path starts with `jobs/`.
# expected_failure: strict
trigger=1
. "$CASE_COMMON"
start_job 3 sleep 600
start_rank 1 3 sleep 600
wait_until_idle
start_session
root='jobs'
if ((trigger)); then root=nodes/@all/jobs; fi
run_tgfs write "$root/job/@all/ctl" stop
expect_status '[13]'
expect_output 'ambiguous'
