#!/bin/bash
# A user pauses rank 1 with tgfs's own `stop_for 15s`, and rank 0 waits for it. The node server knows that it will
# resume the rank, and the job then completes, so it is not `hung`, and `tgfs watch` does not exit with 4. With
# trigger=0 the lease covers all ranks.
# packages: libopenmpi-dev openmpi-bin
. "$CASE_COMMON"
trigger=1
CC=mpicc.openmpi compile_c solver -g -O2 << 'EOF'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  int rank;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  puts("ready"); fflush(stdout);
  while (rank == 1 && access("should_exit", F_OK)) {}
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
}
EOF
mpirun.openmpi -n 2 ./solver > log &
launcher_pid=$!
wait_until has_lines 2 log
start_session
selection=@all
((trigger == 0)) || selection=1
run_tgfs write "jobs/$(tgfs ls jobs)/$selection/ctl" stop_for 15s
expect_status 0
touch should_exit
run_tgfs watch --after 4s
wait $launcher_pid
expect_status 0
