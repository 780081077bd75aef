#!/bin/bash
# Two ranks deadlock in MPI beside a background monitor. Each has an idle thread in `sigwait`. `tgfs watch` reports the hang.
# With trigger=0 there is no such thread.
# packages: libmpich-dev mpich procps
. "$CASE_COMMON"
trigger=1
export trigger
CC=mpicc.mpich compile_c solver -g -DTRIGGER=$trigger << 'END'
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
void* wait_for_signal(void* argument) {
  sigset_t signals;
  int number;
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR2);
  pthread_sigmask(SIG_BLOCK, &signals, 0);
  sigwait(&signals, &number);
}
int main(void) {
  int rank;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  pthread_t thread;
  if (TRIGGER) pthread_create(&thread, 0, wait_for_signal, 0);
  system("vmstat 1 > monitor.log 2>&1 &");
  fclose(fopen(rank ? "ready.1" : "ready.0", "w"));
  if (rank == 1) MPI_Recv(&rank, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
}
END
start_session
mpirun.mpich -n 2 ./solver &
wait_until has_files 2 'ready.*'
run_tgfs watch --after 2s
expect_status 4
