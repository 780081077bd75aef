#!/bin/bash
# The suspect is the holder of an F_OFD_SETLKW lock, not the ranks that wait for it.
# packages: libopenmpi-dev openmpi-bin
. "$CASE_COMMON"
trigger=1
if ((trigger)); then lock_command=F_OFD_SETLKW; else lock_command=F_SETLKW; fi
CC=mpicc.openmpi compile_c program -g -O2 -DLOCK_COMMAND=$lock_command << 'END'
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
int main(void) {
  int rank, descriptor = open("results", O_CREAT | O_RDWR, 0600);
  struct flock lock = {.l_type = F_WRLCK};
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 2) fcntl(descriptor, LOCK_COMMAND, &lock);
  MPI_Barrier(MPI_COMM_WORLD);
  puts("started"); fflush(stdout);
  if (rank != 2) fcntl(descriptor, LOCK_COMMAND, &lock);
  MPI_Barrier(MPI_COMM_WORLD);
}
END
mpirun.openmpi -n 4 ./program > log &
wait_until has_lines 4 log
start_session
run_tgfs diagnose
expect_output '^hung'
if has_output '^Suspect 1'; then expect_output '^Suspect 1  \[1 rank: 2\]'; fi
