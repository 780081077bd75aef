#!/bin/bash
# Rank 2 of an MPICH job calls MPI_Abort, and Hydra then sends SIGKILL to all ranks. `tgfs watch` exits with status 6,
# and names rank 2 or no single rank as the first failure, but not a healthy rank that the launcher killed afterwards.
# The order of the exits varies, so the job runs three times. With trigger=0 the library is Open MPI.
# packages: libmpich-dev libopenmpi-dev mpich openmpi-bin
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/watch_state.sh"
trigger=1
library=openmpi
((trigger == 0)) || library=mpich
CC=mpicc.$library compile_c solver -g -O2 << 'EOF'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  int rank;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  puts("ready"); fflush(stdout);
  for (;; usleep(10000)) {
    if (rank == 2 && access("should_fail", F_OK) == 0) MPI_Abort(MPI_COMM_WORLD, 3);
    MPI_Barrier(MPI_COMM_WORLD);
  }
}
EOF
start_session
for run_index in 1 2 3; do
  rm -f should_fail
  mpiexec.$library -n 6 ./solver > "log.$run_index" 2>&1 &
  launcher_pid=$!
  wait_until has_lines 6 "log.$run_index"
  (wait_until has_monitored_ranks 6; touch should_fail) &
  run_tgfs watch --after 30s
  wait $launcher_pid || true
  expect_status 6
  reject_output 'rank [01345] (on \S+ )?(was killed|exited)'
done
