#!/bin/bash
# Under MPICH, rank 1 waits for SIGUSR1 to cancel a search, in which rank 0 counts between its probes. The job is not
# `hung`. With trigger=0 the signal is SIGUSR2.
# packages: libmpich-dev mpich
. "$CASE_COMMON"
trigger=1
CC=mpicc.mpich compile_c program -g -O2 -DCANCEL_SIGNAL=SIGUSR$((2 - trigger)) << 'END'
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
volatile long candidate;
void handle_signal(int signal_number) {}
int main(void) {
  int rank, is_canceled = 0;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  signal(CANCEL_SIGNAL, handle_signal);
  dprintf(1, "ready\n");
  if (rank == 1) pause(), MPI_Send(0, 0, MPI_CHAR, 0, 0, MPI_COMM_WORLD);
  for (; rank == 0 && !is_canceled; candidate++) MPI_Iprobe(1, 0, MPI_COMM_WORLD, &is_canceled, MPI_STATUS_IGNORE);
  MPI_Finalize();
}
END
mpirun.mpich -n 2 ./program > ready &
wait_until has_lines 2 ready
start_session
run_tgfs diagnose
expect_output '^(progressing|undetermined)'
