#!/bin/bash
# Under MPICH, ranks wait for a message that rank 3 never sends, on a communicator that they have freed, which MPI allows.
# The job has one group, so it is `hung`. With trigger=0 they do not free the communicator.
# packages: libmpich-dev mpich
. "$CASE_COMMON"
trigger=1
CC=mpicc.mpich compile_c program -g -O1 -DFREES_COMMUNICATOR=$trigger << 'END'
#include <mpi.h>
#include <stdio.h>
int main(void) {
  int rank, value;
  MPI_Comm communicator;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_dup(MPI_COMM_WORLD, &communicator);
  if (rank != 3) MPI_Irecv(&value, 1, MPI_INT, 3, 0, communicator, &request);
  if (FREES_COMMUNICATOR) MPI_Comm_free(&communicator);
  puts("ready"); fflush(stdout);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Barrier(MPI_COMM_WORLD);
}
END
mpirun.mpich -n 4 ./program > log &
wait_until has_lines 4 log
sleep 1
run_tgfs diagnose
expect_output '^hung'
