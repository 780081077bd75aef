#!/bin/bash
# Each of two ranks tests for a message that the other never sends, and counts its attempts. `tgfs watch --exit-on
# stalled` reports the hang and exits with 4 or 5. With trigger=0 the ranks do not count.
# packages: libopenmpi-dev openmpi-bin
. "$CASE_COMMON"
trigger=1
CC=mpicc.openmpi compile_c solver -g -O2 -DCOUNTS_ATTEMPTS=$trigger << 'EOF'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  int rank, value, is_complete = 0;
  long attempt_count = 0;
  MPI_Request request;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Irecv(&value, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, &request);
  puts("ready"); fflush(stdout);
  for (; !is_complete; attempt_count += COUNTS_ATTEMPTS) MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE);
  printf("%ld attempts\n", attempt_count);
  MPI_Finalize();
}
EOF
mpirun.openmpi -n 2 ./solver > log &
wait_until has_lines 2 log
start_session
run_command timeout 20 tgfs watch --after 4s --exit-on stalled
expect_status '[45]'
