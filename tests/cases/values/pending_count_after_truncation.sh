#!/bin/bash
# A rank has 6,000 pending requests, of which 4,096 are read. Two of them belong to collectives on one communicator and
# are merged, so the list is below the limit when the truncation is checked, and the file says `pending_count: 4095`.
# The count of a list that may be incomplete is `unknown`.
# packages: libopenmpi-dev openmpi-bin
# expected_failure: strict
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
