#!/bin/bash
# Each task of an MPI job runs `./solver; sleep 600`, as a script that then copies its output does. The session has seen
# the solvers, and they have exited. The utility must not be shown as the rank. With trigger=0 the solver of rank 1
# stays.
# packages: libopenmpi-dev openmpi-bin
. "$CASE_COMMON"
trigger=1
CC=mpicc.openmpi compile_c solver << 'END'
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  int rank;
  char path[32];
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Finalize();
  system("echo >> started");
  sprintf(path, "may_exit.%d", rank);
  while (access(path, F_OK)) usleep(50000);
}
END
mpirun.openmpi -n 2 sh -c './solver; echo >> exited; sleep 600; true' < /dev/null &
wait_until has_lines 2 started
start_session
run_tgfs read jobs/@all/@all:field=command/status
expect_output '^complete: 2 of 2'
touch may_exit.0
if ((trigger)); then touch may_exit.1; fi
wait_until has_lines $((1 + trigger)) exited
sleep 0.5
run_tgfs read jobs/@all/@all:field=command/status
reject_output '^ *sleep$'
