#!/bin/bash
# Ranks 1 and 2 search keys between calls of MPI_Test, and then signal rank 0 through shared memory. Rank 0 waits there
# on a process-shared semaphore, or spins on a flag. The job computes and ends by itself, so it is not `hung`.
# With trigger=0 rank 0 waits in MPI_Barrier.
# packages: libopenmpi-dev openmpi-bin
# timeout: 180
. "$CASE_COMMON"
trigger=1
CC=mpicc.openmpi compile_c program -g -O2 -DUSES_SHARED_MEMORY=$trigger << 'END'
#include <mpi.h>
#include <semaphore.h>
#include <stdio.h>
#include <string.h>
volatile unsigned long target_hash = 12345;
int main(int argument_count, char** arguments) {
  struct { sem_t semaphore; volatile int is_done; }* shared;
  int rank, message, unit, is_canceled = 0;
  MPI_Aint size;
  MPI_Request request;
  MPI_Win window;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate_shared(sizeof *shared, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &shared, &window);
  MPI_Win_shared_query(window, 0, &size, &unit, &shared);
  if (rank == 0) { sem_init(&shared->semaphore, 1, 0); shared->is_done = 0; }
  MPI_Barrier(MPI_COMM_WORLD);
  puts("ready"); fflush(stdout);
  if (rank != 0) {
    MPI_Irecv(&message, 1, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &request);
    for (unsigned long key = 0; key < 1000000000000 && !is_canceled; key++) {
      if ((key ^ key >> 31) * 0x9e3779b97f4a7c15 == target_hash) printf("found %lu\n", key);
      MPI_Test(&request, &is_canceled, MPI_STATUS_IGNORE);
    }
    MPI_Cancel(&request);
    shared->is_done = 1;
    sem_post(&shared->semaphore);
  } else if (USES_SHARED_MEMORY) {
    if (!strcmp(arguments[1], "semaphore")) sem_wait(&shared->semaphore);
    while (!shared->is_done) {}
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
}
END
wrong_modes=''
for mode in semaphore flag; do
  mpirun.openmpi -n 3 ./program $mode > $mode.log &
  launcher_pid=$!
  wait_until has_lines 3 $mode.log
  sleep 1
  run_tgfs diagnose
  has_output '^stalled' || wrong_modes+=" $mode"
  kill $launcher_pid
  wait $launcher_pid || true
done
expect_equal 'modes that are not stalled' '' "$wrong_modes"
