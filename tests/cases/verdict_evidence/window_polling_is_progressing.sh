#!/bin/bash
# Rank 2 blocks for ever before it sets a flag. The other ranks read that flag with MPI_Win_lock, MPI_Get and
# MPI_Win_unlock, and always get the same value. The verdict is `stalled` with rank 2 as the suspect, and `watch`
# reports it. With trigger=0 the loop keeps the lock and uses MPI_Win_flush.
# packages: libopenmpi-dev openmpi-bin
. "$CASE_COMMON"
trigger=1
CC=mpicc.openmpi compile_c solver -g -O2 -DLOCKS_EACH_TIME=$trigger << 'EOF'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  int rank, is_ready, *flag;
  MPI_Win window;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(sizeof *flag, sizeof *flag, MPI_INFO_NULL, MPI_COMM_WORLD, &flag, &window);
  *flag = 0;
  MPI_Barrier(MPI_COMM_WORLD);
  puts("ready"); fflush(stdout);
  if (rank == 2) pause();
  if (!LOCKS_EACH_TIME) MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
  do {
    if (LOCKS_EACH_TIME) MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
    MPI_Get(&is_ready, 1, MPI_INT, 0, 0, 1, MPI_INT, window);
    LOCKS_EACH_TIME ? MPI_Win_unlock(0, window) : MPI_Win_flush(0, window);
  } while (!is_ready);
}
EOF
mpirun.openmpi -n 3 ./solver > log &
wait_until has_lines 3 log
start_session
run_tgfs diagnose
diagnosis=$output
run_command timeout 20 tgfs watch --after 4s --exit-on stalled
output=$diagnosis
expect_output '^stalled'
expect_output '^Suspect 1 +\[1 rank: 2\]'
expect_status 5
