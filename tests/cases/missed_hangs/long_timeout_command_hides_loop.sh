#!/bin/bash
# Rank 1 loops for ever below `timeout 24h` in its script. A timeout above an hour does not count, so `tgfs watch`
# reports the hang. With trigger=0 the script uses `exec`.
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
  for (volatile int is_looping = rank; is_looping;) {}
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
}
END
cat > rank.sh << 'END'
((trigger)) || exec timeout 24h ./solver
timeout 24h ./solver
echo "exit status $?"
END
start_session
mpirun.mpich -n 2 bash rank.sh &
wait_until has_files 2 'ready.*'
run_tgfs watch --after 2s
expect_status 4
