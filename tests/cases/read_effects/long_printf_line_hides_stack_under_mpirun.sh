#!/bin/bash
# Perf events are refused. An Open MPI rank prints a row of 500 numbers after each 40 ms of computation. stdio writes it to the
# pseudoterminal in calls of 1,024 bytes, which is below the terminal's chunk size, so the rank has a stack. With trigger=0 the row has 10 numbers.
# packages: libopenmpi-dev openmpi-bin
. "$CASE_COMMON"
trigger=1
CC=mpicc compile_c solver -g -DTRIGGER="$trigger" << 'END'
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
static double values[8192];
void compute_step(void) { for (double end_time = MPI_Wtime() + 0.04; MPI_Wtime() < end_time;); }
int main(void) {
  MPI_Init(0, 0);
  for (int step = 0;; step++) {
    compute_step();
    for (int index = 0; index < (TRIGGER ? 500 : 10); index++) printf("%f ", values[index]);
    printf("step %d\n", step);
    if (step == 2) creat("ready", 0644);
  }
}
END
mpirun -n 1 ./solver > /dev/null &
wait_until has_files 1 ready
start_session_without_perf_events
for _ in 1 2 3; do run_tgfs read jobs/@all/@all:timeout=20s/stack; expect_status 0; sleep 0.1; done
