#!/bin/bash
# The script of rank 1 runs a mesher with `&`, and the rank polls for its output file. The job is `progressing`.
# With trigger=0 the script replaces itself with the solver, whose child the mesher then is.
# packages: libmpich-dev mpich procps
. "$CASE_COMMON"
trigger=1
export trigger
CC=mpicc.mpich compile_c solver -g << 'END'
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  int rank;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  fclose(fopen(rank ? "ready.1" : "ready.0", "w"));
  while (rank == 1 && access("mesh.dat", F_OK)) usleep(100000);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
}
END
compile_c mesher -g <<< 'int main(void) { volatile double value = 0.3; for (long step = 0; step < 1e11; step++) value = 3.9 * value * (1 - value); }'
cat > rank.sh << 'END'
if ((PMI_RANK == 1)); then (./mesher; touch mesh.dat) & fi
((trigger)) || exec ./solver
./solver
wait
END
start_session
mpirun.mpich -n 2 bash rank.sh &
wait_until has_files 2 'ready.*'
((!trigger)) || wait_until pgrep -x mesher
run_tgfs diagnose
expect_output '^progressing'
