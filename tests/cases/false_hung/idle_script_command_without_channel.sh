#!/bin/bash
# The script of a rank copies files with `&`, while the rank polls for the last one without sleeping. The job is not `hung`.
# With trigger=0 the script replaces itself with the solver, whose child the command then is.
# packages: libmpich-dev mpich
. "$CASE_COMMON"
trigger=1
export trigger
CC=mpicc.mpich compile_c solver -g << 'END'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  MPI_Init(0, 0);
  fclose(fopen("ready", "w"));
  while (access("part.600", F_OK)) {}
  MPI_Finalize();
}
END
cat > rank.sh << 'END'
for index in {1..600}; do sleep 0.2; cp rank.sh "part.$index"; done &
((trigger)) || exec ./solver
./solver
wait
END
start_session
mpirun.mpich -n 1 bash rank.sh &
wait_until test -e ready
run_tgfs diagnose
expect_output '^(progressing|undetermined)'
