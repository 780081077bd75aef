#!/bin/bash
# With a selector above 4 KiB, an ambiguous rank is named with ENOTUNIQ and the PIDs. With trigger=0 the same set is a
# range.
trigger=1
. "$CASE_COMMON"
start_job 3 sleep 600
start_rank 1 3 sleep 600
wait_until_idle
start_session
ranks=0-1500
if ((trigger)); then ranks=$(seq -s, 0 1500); fi
run_tgfs read "jobs/job/@$ranks:filter=count/status"
expect_status 3
expect_output "^ENOTUNIQ: 1 .*${rank_pids[3]}"
