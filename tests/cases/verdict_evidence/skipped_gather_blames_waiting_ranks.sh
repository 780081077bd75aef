#!/bin/bash
# Rank 3 of six skips MPI_Gather. Its parent in the library's tree, rank 2, and the root wait for it, and the others
# wait in the next barrier. Rank 3 is a suspect, or nobody is: the two ranks that correctly wait for it are not the only
# ones. With trigger=0 the collective is MPI_Reduce.
# packages: libopenmpi-dev openmpi-bin
. "$CASE_COMMON"
trigger=1
CC=mpicc.openmpi compile_c solver -g -O2 -DGATHERS=$trigger << 'EOF'
#include <mpi.h>
#include <stdio.h>
int main(void) {
  int rank, values[6];
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  puts("ready"); fflush(stdout);
  if (rank != 3 && GATHERS) MPI_Gather(&rank, 1, MPI_INT, values, 1, MPI_INT, 0, MPI_COMM_WORLD);
  if (rank != 3 && !GATHERS) MPI_Reduce(&rank, values, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
}
EOF
mpirun.openmpi -n 6 ./solver > log &
wait_until has_lines 6 log
sleep 1
run_tgfs diagnose
expect_output '^hung'
! has_output '^Suspect' || expect_output '^Suspect [0-9] +\[[0-9] ranks?: ([0-9,-]*[,-])?(3|[12]-[45])\b'
