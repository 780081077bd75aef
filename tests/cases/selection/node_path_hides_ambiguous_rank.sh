#!/bin/bash
# Two processes of one node claim rank 1. A `stop` of all ranks below `nodes/NODE/jobs/` is partial and names the
# rank. With trigger=0 the path starts with `jobs/`.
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
