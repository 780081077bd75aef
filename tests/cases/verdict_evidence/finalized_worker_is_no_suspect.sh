#!/bin/bash
# Worker 2 of a pool fails and enters MPI_Finalize, as a rank of mpi4py does after an exception. The manager waits for a result
# from any source, and the other workers wait for the manager. Rank 2 has entered a collective without sending what others wait
# for, so it is the suspect. With trigger=0 the manager names rank 2 as its source.
# packages: libopenmpi-dev openmpi-bin
. "$CASE_COMMON"
trigger=1
CC=mpicc.openmpi compile_c pool -g -O2 -DUSES_ANY_SOURCE=$trigger << 'EOF'
#include <mpi.h>
#include <stdio.h>
int main(void) {
  int rank, value;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  puts("ready"); fflush(stdout);
  if (rank == 0) MPI_Recv(&value, 1, MPI_INT, USES_ANY_SOURCE ? MPI_ANY_SOURCE : 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  else if (rank != 2) MPI_Recv(&value, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Finalize();
}
EOF
mpirun.openmpi -n 5 ./pool > log &
wait_until has_lines 5 log
sleep 1
run_tgfs diagnose
expect_output '^hung'
expect_output '^Suspect [0-9] +\[1 rank: 2\]'
