#!/bin/bash
# A job without a size has the ranks 0 and 2. A read of each job's rank 1 is partial and names that job, because 1 is not
# its highest rank. With trigger=0 the rank is a selector.
. "$CASE_COMMON"
trigger=1
start_job 2 sleep 600
for rank in 0 2; do start_process PMI_JOBID=ocean PMI_RANK=$rank sleep 600; done
wait_until_idle
start_session
rank=@1
((!trigger)) || rank=1
run_tgfs read "jobs/@all/$rank/cmdline"
expect_output '^missing_members: ocean'
