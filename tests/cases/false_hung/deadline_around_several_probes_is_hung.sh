#!/bin/bash
# Rank 0 serves requests for 60 s of MPI_Wtime, and probes two tags in each iteration. Rank 1 waits for it in a barrier.
# A loop that reads a clock is not `hung`. With trigger=0 it probes one tag.
# packages: libmpich-dev mpich
. "$CASE_COMMON"
trigger=1
CC=mpicc.mpich compile_c program -g -O2 -DTAG_COUNT=$((trigger ? 2 : 1)) << 'END'
#include <fcntl.h>
#include <mpi.h>
__attribute__((noipa)) int has_message(int tag) {
  int is_pending;
  MPI_Iprobe(1, tag, MPI_COMM_WORLD, &is_pending, MPI_STATUS_IGNORE);
  return is_pending;
}
int main(void) {
  int rank;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  creat(rank ? "ready.1" : "ready.0", 0644);
  const double deadline = MPI_Wtime() + 60;
  while (rank == 0 && MPI_Wtime() < deadline && !has_message(0) && (TAG_COUNT < 2 || !has_message(1)));
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
}
END
mpirun.mpich -n 2 ./program &
wait_until has_files 2 'ready.*'
run_tgfs diagnose --samples 20 --interval 150ms
expect_output '^(progressing|undetermined)'
