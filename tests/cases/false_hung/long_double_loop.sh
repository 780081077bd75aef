#!/bin/bash
# An integration whose state is in x87 registers is not `hung`.
# packages: libopenmpi-dev openmpi-bin
. "$CASE_COMMON"
trigger=1
if ((trigger)); then real_type='long double'; else real_type=double; fi
CC=mpicc.openmpi compile_c program -g -O2 -DREAL="$real_type" << 'END'
#include <mpi.h>
#include <stdio.h>
int main(void) {
  int rank;
  REAL position = 1, velocity = 0, time_step = 1e-9;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  puts("started"); fflush(stdout);
  for (REAL time = 0; rank == 0 && time < 100; time += time_step) {
    velocity -= position * time_step;
    position += velocity * time_step;
  }
  double result = position;
  MPI_Bcast(&result, 1, MPI_DOUBLE, 0, MPI_COMM_WORLD);
  MPI_Finalize();
}
END
mpirun.openmpi -n 2 ./program > log &
wait_until has_lines 2 log
start_session
run_command timeout 12 tgfs watch --after 4s
expect_status 124
run_tgfs diagnose
expect_output '^progressing'
