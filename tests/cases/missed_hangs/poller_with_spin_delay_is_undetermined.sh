#!/bin/bash
# Rank 1 only tests for a message that never comes, with a spin delay of microseconds between two tests. Each diagnosis
# is `stalled`. With trigger=0 there is no delay.
# packages: libmpich-dev mpich procps
. "$CASE_COMMON"
trigger=1
export trigger
CC=mpicc.mpich compile_c solver -g -DTRIGGER=$trigger << 'END'
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  int rank;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Request request;
  int value, is_complete = rank == 0;
  MPI_Irecv(&value, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, &request);
  fclose(fopen(rank ? "ready.1" : "ready.0", "w"));
  while (!is_complete) {
    MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE);
    for (volatile int count = TRIGGER * 10000; count; count--) {}
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
}
END
start_session
mpirun.mpich -n 2 ./solver &
wait_until has_files 2 'ready.*'
for _ in 1 2; do
  run_tgfs diagnose
  expect_output '^stalled'
  expect_output '^Suspect 1  \[1 rank: 1\]'
done
