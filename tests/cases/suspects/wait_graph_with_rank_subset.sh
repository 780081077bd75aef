#!/bin/bash
# With `--ranks 0-2`, rank 2 is not shown waiting for another rank than 3.
# packages: libopenmpi-dev openmpi-bin
. "$CASE_COMMON"
trigger=1
CC=mpicc.openmpi compile_c program -g -O1 << 'END'
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
pthread_mutex_t mutexes[2];
pthread_barrier_t barrier;
void* lock_mutexes(void* first_index) {
  pthread_mutex_lock(&mutexes[(long)first_index]);
  pthread_barrier_wait(&barrier);
  pthread_mutex_lock(&mutexes[1 - (long)first_index]);
  return 0;
}
int main(void) {
  int rank, value;
  pthread_t thread;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  puts("ready"); fflush(stdout);
  if (rank == 0) {
    pthread_barrier_init(&barrier, 0, 2);
    pthread_create(&thread, 0, lock_mutexes, (void*)1);
    lock_mutexes(0);
  }
  MPI_Recv(&value, 1, MPI_INT, (rank + 1) % 4, 7, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}
END
mpirun.openmpi -n 4 ./program > ready &
wait_until has_lines 4 ready
sleep 1
ranks=all
((trigger == 0)) || ranks=0-2
run_tgfs diagnose --ranks "$ranks" --timeout 20s
expect_output '^Suspect 1 .*\[1 rank: 0\]'
reject_output '\[1 rank: 2\] -> \[1 rank: [^3]\]'
