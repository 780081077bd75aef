#!/bin/bash
# Rank 2 of an MPICH job receives a message that exceeds its buffer, so the default handler MPI_ERRORS_ARE_FATAL aborts
# the job. `tgfs watch --crash` holds and names rank 2 with receive_halo, as it does under Open MPI, and does not
# present a healthy rank that Hydra killed afterwards as the crash. With trigger=0 rank 2 calls MPI_Abort itself.
# packages: libmpich-dev mpich
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/watch_state.sh"
trigger=1
CC=mpicc.mpich compile_c solver -g -O1 -fno-inline -DIS_TRUNCATED=$trigger << 'EOF'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
double halo[2];
void receive_halo(void) {
  if (!IS_TRUNCATED) MPI_Abort(MPI_COMM_WORLD, 3);
  MPI_Recv(halo, 1, MPI_DOUBLE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}
int main(void) {
  int rank, should_fail = 0;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  puts("ready"); fflush(stdout);
  for (; !should_fail; usleep(10000)) {
    should_fail = access("should_fail", F_OK) == 0;
    MPI_Bcast(&should_fail, 1, MPI_INT, 0, MPI_COMM_WORLD);
  }
  if (rank == 1) MPI_Send(halo, 2, MPI_DOUBLE, 2, 0, MPI_COMM_WORLD);
  if (rank == 2) receive_halo();
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
}
EOF
start_session
for run_index in 1 2; do
  rm -f should_fail
  mpiexec.mpich -n 6 ./solver > "log.$run_index" 2>&1 &
  launcher_pid=$!
  wait_until has_lines 6 "log.$run_index"
  (wait_until has_breakpoints 3; touch should_fail) &
  run_tgfs watch --crash --after 30s
  wait $launcher_pid || true
  grep -v ready "log.$run_index" | head -3
  expect_status 6
  expect_output '^rank 2 '
  expect_output 'receive_halo'
done
