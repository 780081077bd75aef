#!/bin/bash
# The launcher sets PMI_JOBID and PMI_RANK but no size, and the highest of four ranks exits while a session is running.
# `tgfs stacks` names rank 3 and exits with 3, or says that the job's size is unknown. With trigger=0 PMI_SIZE is set.
. "$CASE_COMMON"
trigger=1
start_session
size_variable=PMI_SIZE=4
((trigger == 0)) || size_variable=UNUSED=
for rank in 0 1 2 3; do start_process PMI_JOBID=job PMI_RANK=$rank $size_variable sleep 600; done
sleep 1
kill -KILL "${rank_pids[3]}"
wait "${rank_pids[3]}" || true
run_tgfs stacks
! has_output 'size' || exit 0
expect_status 3
