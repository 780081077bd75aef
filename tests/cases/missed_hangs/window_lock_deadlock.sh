#!/bin/bash
# A deadlock in MPI_Win_lock is not `progressing`.
# packages: libopenmpi-dev openmpi-bin
. "$CASE_COMMON"
trigger=1
CC=mpicc.openmpi compile_c program -g -O2 -DUSES_LOCK=$trigger << 'END'
#include <mpi.h>
#include <stdio.h>
int main(void) {
  int rank;
  long* counter;
  MPI_Win window;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(sizeof *counter, sizeof *counter, MPI_INFO_NULL, MPI_COMM_WORLD, &counter, &window);
  if (rank == 2) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
  MPI_Barrier(MPI_COMM_WORLD);
  puts("started"); fflush(stdout);
  if (rank != 2 && USES_LOCK) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
  if (rank != 2 && !USES_LOCK) MPI_Win_fence(0, window);
  MPI_Barrier(MPI_COMM_WORLD);
}
END
mpirun.openmpi -n 4 ./program > log &
wait_until has_lines 4 log
start_session
for _ in 1 2 3; do
  run_tgfs diagnose
  expect_output '^stalled'
done
