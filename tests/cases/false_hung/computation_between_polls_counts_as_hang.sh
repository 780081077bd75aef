#!/bin/bash
# A rank polls, computes new values for half a second of the observation, and polls again. The job is not `hung`.
# With trigger=0 the rank computes from the beginning.
# packages: libmpich-dev mpich procps
. "$CASE_COMMON"
trigger=1
CC=mpicc.mpich compile_c solver -g -DTRIGGER=$trigger << 'END'
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
volatile int phase;
void advance_phase(int number) { phase++; }
int main(void) {
  int is_complete = 0, message;
  double value = 0.3;
  MPI_Request request;
  MPI_Init(0, 0);
  signal(SIGUSR2, advance_phase);
  MPI_Irecv(&message, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, &request);
  fclose(fopen("ready", "w"));
  while (TRIGGER && phase == 0) MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE);
  while (phase < 2) value = 3.9 * value * (1 - value);
  while (!is_complete) MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE);
}
END
start_session
for delay in 1.2 0.9 1.5; do
  rm -f ready
  mpirun.mpich -n 1 ./solver > /dev/null &
  launcher_pid=$!
  wait_until test -e ready
  pid=$(pgrep --exact solver)
  run_tgfs stacks --lines  # Loads the symbols.
  (sleep $delay; kill -USR2 "$pid"; sleep 0.5; kill -USR2 "$pid") &
  run_tgfs diagnose
  expect_output '^progressing'
  kill -KILL "$pid"
  wait $launcher_pid || true
done
