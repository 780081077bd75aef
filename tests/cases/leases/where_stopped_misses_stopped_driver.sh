#!/bin/bash
# `stop` stops a Python driver, and its rank then moves to the solver that its shell starts. A `resume` with where=state=stopped
# resumes the driver. With trigger=0 the solver does not start.
# packages: libopenmpi-dev
. "$CASE_COMMON"
trigger=1
CC=mpicc compile_c solver << 'END'
#include <mpi.h>
int main(void) { int is_initialized; MPI_Initialized(&is_initialized); creat("ready", 0644); for (;;) pause(); }
END
mkfifo input
echo 'import os; os.system("cat input; ./solver; :")' > driver.py
start_job 1 python3 driver.py
wait_until pgrep -x cat
wait_until_idle
start_session
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
if ((trigger)); then echo > input; wait_until has_files 1 ready; wait_until_idle; fi
run_tgfs write jobs/job/@all:where=state=stopped/ctl resume
poll_until 2 has_states S "${rank_pids[0]}" || fail_case "the driver is stopped after: $output"
