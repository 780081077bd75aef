#!/bin/bash
# Rank 1 of an Open MPI job spins, and rank 0 waits for it in MPI_Barrier. A thread of each rank runs a command again and
# again. With perf events, `stacks` and `variables` cover both ranks. With trigger=0 the thread only sleeps.
# packages: libopenmpi-dev openmpi-bin
. "$CASE_COMMON"
trigger=1
CC=mpicc.openmpi compile_c program -g -O2 -DRUNS_COMMANDS=$trigger << 'END'
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
volatile int is_done;
void* run_monitor(void* argument) { for (;;) RUNS_COMMANDS ? system("sleep 0.5") : usleep(500000); }
int main(void) {
  static int needs_stop __attribute__((used)); // `variables` cannot take it from a sample.
  int rank, thread_level;
  pthread_t monitor;
  MPI_Init_thread(0, 0, MPI_THREAD_FUNNELED, &thread_level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  pthread_create(&monitor, 0, run_monitor, 0);
  dprintf(1, "ready\n");
  while (rank == 1 && !is_done);
  MPI_Barrier(MPI_COMM_WORLD);
}
END
mpirun.openmpi -n 2 ./program > log &
wait_until has_lines 2 log
start_session
sleep 1
for _ in {1..3}; do
  run_tgfs stacks --format folded
  expect_status 0
done
for _ in {1..3}; do
  run_tgfs read jobs/@all/@all/variables
  expect_status 0
done
