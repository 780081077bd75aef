#!/bin/bash
# The script of a rank starts a monitor with `&`, and the rank loops for ever without a system call. `tgfs watch` reports the hang.
# packages: libmpich-dev mpich procps
. "$CASE_COMMON"
CC=mpicc.mpich compile_c solver -g << 'END'
#include <mpi.h>
#include <stdio.h>
int main(void) {
  MPI_Init(0, 0);
  for (fclose(fopen("ready", "w"));;) {}
}
END
start_session
mpirun.mpich -n 1 bash -c 'vmstat 1 > monitor.log & ./solver; wait' &
wait_until test -e ready
run_tgfs watch --after 2s
expect_status 4
