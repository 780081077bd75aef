#!/bin/bash
# Two hosts claim rank 0, and only one claimant has a child. A write to the children of rank 0 reaches no process.
# user: root
# packages: procps
. "$CASE_COMMON"
trigger=1
start_hosts n1 n2
compile_c solver <<< 'int main(int count) { if (count > 1) fork(); for (;;) pause(); }'
arguments=fork
((!trigger)) || arguments=
./mock_ssh n1 "PMI_JOBID=job PMI_RANK=0 PMI_SIZE=1 exec $PWD/solver fork" &
./mock_ssh n2 "PMI_JOBID=job PMI_RANK=0 PMI_SIZE=1 exec $PWD/solver $arguments" &
wait_until_idle
start_session --hosts n1,n2 --network 127.0.0.0/8
run_tgfs write jobs/job/0/ctl stop
expect_output ENOTUNIQ
run_tgfs write jobs/job/@all/children/@all/ctl stop
run_tgfs write jobs/job/0/children/0/ctl stop
mapfile -t solver_pids < <(pgrep -x solver)
has_states 'S+' "${solver_pids[@]}" || fail_case "a child of an ambiguous rank was stopped: $output"
