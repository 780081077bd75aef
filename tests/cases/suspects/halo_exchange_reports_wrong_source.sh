#!/bin/bash
# Rank 3 leaves a halo exchange early, and waits for rank 0's final message. Every rank uses the right sources, so the
# diagnosis claims no wrong source; 0.3.0 names the cycle. With trigger=0 rank 3 waits in a barrier.
# packages: libopenmpi-dev openmpi-bin
. "$CASE_COMMON"
trigger=1
CC=mpicc.openmpi compile_c program -g -DAWAITS_MESSAGE=$trigger << 'END'
#include <mpi.h>
#include <stdio.h>
int main(void) {
  int rank, value = 0;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int left = (rank + 7) % 8, right = (rank + 1) % 8;
  for (int step = 0; step < (rank == 3 ? 5 : 50); step++) {
    MPI_Send(&value, 1, MPI_INT, left, 0, MPI_COMM_WORLD);
    MPI_Send(&value, 1, MPI_INT, right, 0, MPI_COMM_WORLD);
    if (rank == 7 && step == 8) fclose(fopen("ready", "w"));
    MPI_Recv(&value, 1, MPI_INT, left, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Recv(&value, 1, MPI_INT, right, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  if (AWAITS_MESSAGE && rank != 0) MPI_Recv(&value, 1, MPI_INT, 0, 9, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Barrier(MPI_COMM_WORLD);
}
END
OMPI_MCA_mpi_yield_when_idle=1 mpirun.openmpi -n 8 ./program &
wait_until has_files 1 ready
run_tgfs diagnose
expect_output '^hung'
reject_output 'Rank [0-24-7] uses source'
