#!/bin/bash
# A job whose main threads wait in MPI_Recv while worker threads complete commands is not `hung`.
# packages: libopenmpi-dev openmpi-bin
. "$CASE_COMMON"
trigger=1
CC=mpicc.openmpi compile_c program -g -O2 -DRECEIVES_FIRST=$trigger << 'END'
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
int rank;
void* run_tasks(void* argument) {
  int task_count = 0;
  while (task_count < 100) {
    system("head -c 1000000 /dev/urandom | md5sum; sleep 0.15");
    ++task_count;
  }
  MPI_Send(&task_count, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD);
  return 0;
}
int main(void) {
  int thread_level, peer_task_count;
  pthread_t worker;
  MPI_Init_thread(0, 0, MPI_THREAD_MULTIPLE, &thread_level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  pthread_create(&worker, 0, run_tasks, 0);
  if (!RECEIVES_FIRST) pthread_join(worker, 0);
  MPI_Recv(&peer_task_count, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (RECEIVES_FIRST) pthread_join(worker, 0);
  MPI_Finalize();
}
END
mpirun.openmpi -n 2 ./program > results &
launcher_pid=$!
wait_until has_lines 4 results
start_session
run_tgfs watch --after 5s
echo "results when the watch ended: $(wc -l < results)"
wait $launcher_pid
expect_equal 'results of the job' 200 "$(wc -l < results)"
expect_status 0
