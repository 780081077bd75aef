#!/bin/bash
# Ranks that count between calls of MPI_Iprobe are not `hung` while another rank waits for a command on a FIFO.
# packages: libopenmpi-dev openmpi-bin
# timeout: 180
. "$CASE_COMMON"
trigger=1
CC=mpicc.openmpi compile_c program -g -O2 -DPROBES=$trigger << 'END'
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
volatile long match_count;
int main(void) {
  int rank, is_canceled = 0;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  puts("ready"); fflush(stdout);
  if (rank == 2) {
    char command;
    read(open("commands", O_RDWR), &command, 1);
    for (int worker = 0; worker < 2; worker++) MPI_Send(&command, 1, MPI_CHAR, worker, 0, MPI_COMM_WORLD);
  } else {
    for (long number = 0; number < 1000000000000 && !is_canceled; number++) {
      match_count += number % 3 == 0;
      if (PROBES) MPI_Iprobe(2, 0, MPI_COMM_WORLD, &is_canceled, MPI_STATUS_IGNORE);
    }
  }
  MPI_Finalize();
}
END
mkfifo commands
mpirun.openmpi -n 3 ./program > ready &
wait_until has_lines 3 ready
start_session
read_match_count() { tgfs read 'jobs/@all/@0:filter=max:timeout=30s/globals/match_count' | awk '$1 == "max:" {print $2}'; }
initial_count=$(read_match_count)
run_tgfs diagnose
diagnosis=$(head -2 <<< "$output")
run_command timeout 15 tgfs watch --after 4s
(($(read_match_count) > initial_count)) || fail_case "setup: match_count did not grow from $initial_count"
[[ $diagnosis =~ ^progressing && $exit_status != 4 ]] ||
  fail_case "expected no hung verdict, got exit status $exit_status of watch and the diagnosis: $diagnosis"
