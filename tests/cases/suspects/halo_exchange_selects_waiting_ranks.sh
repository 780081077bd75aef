#!/bin/bash
# Six ranks exchange halos with both neighbors. Rank 3 leaves the loop early and enters MPI_Finalize, or skips one
# exchange before MPI_Allreduce. Every source is right, so rank 3 is the first suspect, and no rank is
# said to use a wrong source. With trigger=0 the ranks receive only from their left neighbor.
# packages: libopenmpi-dev openmpi-bin
. "$CASE_COMMON"
trigger=1
CC=mpicc.openmpi compile_c program -g -O1 -DHAS_TWO_SOURCES=$trigger << 'END'
#include <mpi.h>
#include <stdio.h>
#include <string.h>
int rank, rank_count, value, sum;
void exchange_halos(int offset) {
  int first = (rank + rank_count + offset) % rank_count, second = (rank + rank_count - offset) % rank_count, halo;
  if (!HAS_TWO_SOURCES) first = (rank + rank_count - 1) % rank_count, second = (rank + 1) % rank_count;
  MPI_Request requests[2] = {MPI_REQUEST_NULL, MPI_REQUEST_NULL};
  MPI_Isend(&value, 1, MPI_INT, second, 0, MPI_COMM_WORLD, &requests[0]);
  if (HAS_TWO_SOURCES) MPI_Isend(&value, 1, MPI_INT, first, 0, MPI_COMM_WORLD, &requests[1]);
  MPI_Recv(&halo, 1, MPI_INT, first, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (HAS_TWO_SOURCES) MPI_Recv(&halo, 1, MPI_INT, second, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
}
int main(int argument_count, char** arguments) {
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  MPI_Barrier(MPI_COMM_WORLD);
  puts("ready"); fflush(stdout);
  if (!strcmp(arguments[1], "early_exit")) {
    for (int step = 0; step < (rank == 3 ? 5 : 100); step++) exchange_halos(-1);
  } else if (!strcmp(arguments[1], "sendrecv")) {
    int left = (rank + rank_count - 1) % rank_count, right = (rank + 1) % rank_count;
    for (int step = 0; step < (rank == 3 ? 2 : 100); step++) {
      MPI_Sendrecv(&value, 1, MPI_INT, right, 0, &sum, 1, MPI_INT, left, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      if (HAS_TWO_SOURCES)
        MPI_Sendrecv(&value, 1, MPI_INT, left, 1, &sum, 1, MPI_INT, right, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
  } else {
    if (rank != 3) exchange_halos(1);
    MPI_Allreduce(&value, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
END
for mode in sendrecv early_exit skipped_exchange; do
  mpirun.openmpi -n 6 ./program $mode > $mode.log &
  launcher_pid=$!
  wait_until has_lines 6 $mode.log
  sleep 2
  run_tgfs diagnose
  expect_output '^Suspect 1  \[1 rank: 3\]'
  reject_output 'uses source'
  kill $launcher_pid
  wait $launcher_pid || true
done
