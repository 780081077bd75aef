#!/bin/bash
# The driver of rank 1 runs a mesher, whose output it will send to its solver. The job is `progressing`.
# With trigger=0 the driver computes itself.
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
  if (rank == 1) getchar();
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
}
END
compile_c mesher -g <<< 'int main(void) { volatile double value = 0.3; for (long step = 0; step < 1e11; step++) value = 3.9 * value * (1 - value); }'
cat > driver.py << 'END'
import os, subprocess
solver = subprocess.Popen("./solver", stdin=subprocess.PIPE, close_fds=False)
if os.environ["PMI_RANK"] == "1":
    value = 0.3
    while os.environ["trigger"] == "0":
        value = 3.9 * value * (1 - value)
    solver.communicate(subprocess.check_output("./mesher"))
solver.wait()
END
start_session
mpirun.mpich -n 2 python3 driver.py &
wait_until has_files 2 'ready.*'
((!trigger)) || wait_until pgrep -x mesher
run_tgfs diagnose
expect_output '^progressing'
