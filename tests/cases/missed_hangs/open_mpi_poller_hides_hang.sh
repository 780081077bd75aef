#!/bin/bash
# Rank 1 waits for a pipe for ever. Rank 0 only tests for its message, and neither counts nor times its attempts, so the job is
# `hung`. With trigger=0 it uses MPICH instead of Open MPI.
# packages: libmpich-dev libopenmpi-dev mpich openmpi-bin
. "$CASE_COMMON"
trigger=1
library=mpich
if ((trigger)); then library=openmpi; fi
CC=mpicc.$library compile_c program -g -O2 << 'END'
#include <fcntl.h>
#include <mpi.h>
#include <unistd.h>
int main(void) {
  int rank, has_message = 0;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  // The first probes still move the last messages of MPI_Init.
  for (int count = 0; count < 100; count++, usleep(1000)) MPI_Iprobe(1, 0, MPI_COMM_WORLD, &has_message, MPI_STATUS_IGNORE);
  close(creat(rank ? "ready.1" : "ready.0", 0644));
  if (rank == 1) read(open("input", O_RDWR), &rank, 1);
  while (!has_message) MPI_Iprobe(1, 0, MPI_COMM_WORLD, &has_message, MPI_STATUS_IGNORE);
}
END
mkfifo input
"mpirun.$library" -n 2 ./program &
wait_until has_files 2 'ready.*'
start_session
run_tgfs diagnose
expect_output '^hung'
