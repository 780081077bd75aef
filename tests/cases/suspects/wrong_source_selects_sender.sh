#!/bin/bash
# Rank 2 of a pipeline receives from rank 0 instead of rank 1, and is the first suspect.
# packages: libopenmpi-dev openmpi-bin
# timeout: 150
. "$CASE_COMMON"
trigger=1
CC=mpicc.openmpi compile_c program -g -O2 -DHAS_WRONG_SOURCE=$trigger << 'END'
#include <mpi.h>
#include <stdio.h>
int main(void) {
  int rank, item = 0;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  puts("ready"); fflush(stdout);
  if (rank == 2 && !HAS_WRONG_SOURCE) pause();
  if (rank > 0) MPI_Recv(&item, 1, MPI_INT, rank == 2 ? 0 : rank - 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank < 4) MPI_Send(&item, 1, MPI_INT, rank + 1, 0, MPI_COMM_WORLD);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
}
END
mpirun.openmpi -n 5 ./program > ready &
wait_until has_lines 5 ready
sleep 1
run_tgfs diagnose
has_output '^Suspect 1 +\[1 rank: 2\]' || fail_case "expected rank 2 as the first suspect, got: $(grep -A1 -E '^(Suspect|undetermined|progressing)' <<< "$output")"
