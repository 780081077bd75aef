#!/bin/bash
# Ranks that work between calls of MPI_Test are not `hung` while another rank waits in MPI_Barrier.
# packages: libopenmpi-dev openmpi-bin
# timeout: 180
. "$CASE_COMMON"
trigger=1
CC=mpicc.openmpi compile_c program -g -O2 -DTESTS_REQUEST=$trigger << 'END'
#include <mpi.h>
#include <stdio.h>
volatile unsigned long target_hash = 12345;
int main(void) {
  int rank, message, is_canceled = 0;
  MPI_Request request;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  puts("ready"); fflush(stdout);
  if (rank != 2) {
    MPI_Irecv(&message, 1, MPI_INT, 2, 0, MPI_COMM_WORLD, &request);
    for (unsigned long key = 0; key < 1000000000000 && !is_canceled; key++) {
      if ((key ^ key >> 31) * 0x9e3779b97f4a7c15 == target_hash) printf("found %lu\n", key);
      if (TESTS_REQUEST) MPI_Test(&request, &is_canceled, MPI_STATUS_IGNORE);
    }
    MPI_Cancel(&request);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
}
END
mpirun.openmpi -n 3 ./program > ready &
wait_until has_lines 3 ready
sleep 1
run_tgfs diagnose
expect_output '^(progressing|undetermined)'
