#!/bin/bash
# The diagnosis of two members named NODE/PID fits into 512 MiB of address space.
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
