#!/bin/bash
# A rank that skips MPI_Reduce is a suspect.
# packages: libopenmpi-dev openmpi-bin
# timeout: 150
. "$CASE_COMMON"
trigger=1
CC=mpicc.openmpi compile_c program -g -O2 -DSKIPS_REDUCTION=$trigger << 'END'
#include <mpi.h>
#include <stdio.h>
int main(void) {
  int rank, sum;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  puts("ready"); fflush(stdout);
  if (rank == 2 && !SKIPS_REDUCTION) pause();
  if (rank != 2) MPI_Reduce(&rank, &sum, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
}
END
mpirun.openmpi -n 4 ./program > ready &
wait_until has_lines 4 ready
sleep 1
run_tgfs diagnose
expect_output '^hung'
! has_output '^Suspect' || expect_output '^Suspect [0-9] +\[(1 rank: 2|2 ranks: 0,2)\]'
