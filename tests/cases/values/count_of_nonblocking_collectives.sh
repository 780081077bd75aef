#!/bin/bash
# Rank 0 has started three MPI_Iallreduce on one communicator, and rank 1 none. `communication` lists all three, or says
# that `pending_count` is unknown. With trigger=0 each has its own communicator.
# packages: libopenmpi-dev openmpi-bin
. "$CASE_COMMON"
trigger=1
CC=mpicc.openmpi compile_c program -g -O2 -DUSES_ONE_COMMUNICATOR=$trigger << 'END'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  int rank;
  double values[3] = {0}, sums[3];
  MPI_Comm communicators[3];
  MPI_Request requests[3];
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int index = 0; index < 3; ++index) MPI_Comm_dup(MPI_COMM_WORLD, &communicators[index]);
  if (rank == 1) pause();
  for (int index = 0; index < 3; ++index) {
    MPI_Iallreduce(&values[index], &sums[index], 1, MPI_DOUBLE, MPI_SUM,
                   communicators[USES_ONE_COMMUNICATOR ? 0 : index], &requests[index]);
  }
  puts("started"); fflush(stdout);
  MPI_Waitall(3, requests, MPI_STATUSES_IGNORE);
}
END
mpirun.openmpi -n 2 ./program > log &
wait_until has_lines 1 log
start_session
run_tgfs read "jobs/$(tgfs ls jobs)/0/communication"
expect_output '^pending_count: (3|unknown)$'
