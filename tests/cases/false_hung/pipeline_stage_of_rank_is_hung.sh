#!/bin/bash
# A rank's script is `preprocess | ./solver`. While `preprocess`, which has the rank's variables and holds the other end of
# the awaited pipe, computes, the job is not hung, and `tgfs watch` must not exit with status 4.
# packages: mpich libmpich-dev
. "$CASE_COMMON"
trigger=1  # 0: the solver starts the same command with popen.

compile_c preprocess -g -O1 << 'END'
#include <stdio.h>
#include <unistd.h>
int main(void) {
  double value = 0.3;
  while (access("finish", F_OK)) for (int index = 0; index < 50000000; index++) value = 3.9 * value * (1 - value);
  printf("%f\n", value);
}
END
CC=mpicc.mpich compile_c solver -g << 'END'
#include <mpi.h>
#include <stdio.h>
int main(int argument_count, char** arguments) {
  int rank;
  double value;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) {
    FILE* input = argument_count > 1 ? popen("./preprocess", "r") : stdin;
    fclose(fopen("ready", "w"));
    fscanf(input, "%lf", &value);
  }
  MPI_Bcast(&value, 1, MPI_DOUBLE, 0, MPI_COMM_WORLD);
  MPI_Finalize();
}
END
if ((trigger)); then command='./preprocess | ./solver'; else command='./solver popen'; fi
mpirun.mpich -n 1 sh -c "$command" : -n 1 ./solver &
launcher_pid=$!
wait_until test -e ready
start_session
run_tgfs diagnose
expect_output '^progressing, '
