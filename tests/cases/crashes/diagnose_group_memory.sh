#!/bin/bash
# Members named NODE/PID get values from 2^32, and the wait graph allocates a bitmap up to the highest value. So the
# diagnosis of two hung processes takes 512 MiB for each bitmap, and under an address space limit it aborts with
# std::bad_alloc and prints no verdict (docs/stacks.md, Processes without a job).
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
compile_c solver <<< 'int main(void) { for (;;) pause(); }'
start_process ./solver
start_process ./solver
start_session
node=login
((trigger == 0)) || node=@all
run_tgfs mkdir groups/solvers
run_tgfs write groups/solvers/select "nodes/$node/proc/@all:where=command=solver"
expect_status 0
run_command prlimit --as=$((512 << 20)) tgfs diagnose --group solvers --timeout 20s
expect_status 0
expect_output '^hung'
