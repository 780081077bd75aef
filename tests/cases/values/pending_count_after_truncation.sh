#!/bin/bash
# A rank has 6,000 pending requests, of which 4,096 are read and some are merged. Its `pending_count` is `unknown`. With
# trigger=0 none belongs to a collective.
# packages: libopenmpi-dev openmpi-bin
. "$CASE_COMMON"
trigger=1
CC=mpicc.openmpi compile_c program -g -O1 -DBARRIER_COUNT=$((2 * trigger)) << 'END'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  static MPI_Request requests[6000];
  static int values[6000];
  int rank, count = 0;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  while (rank == 1) pause();
  while (count < BARRIER_COUNT) MPI_Ibarrier(MPI_COMM_WORLD, &requests[count++]);
  for (; count < 6000; count++) MPI_Irecv(&values[count], 1, MPI_INT, 1, count, MPI_COMM_WORLD, &requests[count]);
  puts("ready"); fflush(stdout);
  MPI_Waitall(count, requests, MPI_STATUSES_IGNORE);
}
END
mpirun.openmpi -n 2 ./program > ready &
wait_until has_lines 1 ready
start_session
run_tgfs read 'jobs/@all/@0:timeout=30s/communication'
expect_output 'pending_count: (unknown|599[0-9]|6000)$'
