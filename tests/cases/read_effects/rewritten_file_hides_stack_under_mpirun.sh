#!/bin/bash
# Perf events are refused. An Open MPI rank, whose standard output is a pseudoterminal, prints one short line and overwrites
# its open restart file after each 100 ms of computation. No interrupt can shorten either write, so the rank has a stack.
# With trigger=0 it appends to the file.
# packages: libopenmpi-dev openmpi-bin
. "$CASE_COMMON"
trigger=1
CC=mpicc compile_c solver -g -DTRIGGER="$trigger" << 'END'
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
static double values[8192];
void compute_step(void) { for (double end_time = MPI_Wtime() + 0.1; MPI_Wtime() < end_time;); }
int main(void) {
  MPI_Init(0, 0);
  FILE* restart_file = fopen("restart", "w");
  for (int step = 0;; step++) {
    compute_step();
    if (TRIGGER) rewind(restart_file);
    fwrite(values, sizeof values, 1, restart_file);
    fflush(restart_file);
    printf("step %d\n", step);
    if (step == 2) creat("ready", 0644);
  }
}
END
mpirun -n 1 ./solver > /dev/null &
wait_until has_files 1 ready
start_session_without_perf_events
for _ in 1 2 3; do run_tgfs read jobs/@all/@all:timeout=20s/stack; expect_status 0; done
