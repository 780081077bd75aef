#!/bin/bash
# The driver of rank 1 is idle for 8 s, and then computes what its solver awaits on a socket. The job is not `hung`.
# With trigger=0 there is no idle phase.
# packages: libmpich-dev mpich
. "$CASE_COMMON"
trigger=1
export trigger
CC=mpicc.mpich compile_c solver -g << 'END'
#include <mpi.h>
#include <stdio.h>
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
cat > driver.py << 'END'
import os, socket, subprocess, time
reader, writer = socket.socketpair()
solver = subprocess.Popen("./solver", stdin=reader, close_fds=False)
reader.close()
if os.environ["PMI_RANK"] == "1":
    time.sleep(8 * int(os.environ["trigger"]))
    open("ready.input", "w").close()
    value = 0.3
    for _ in range(10**10):
        value = 3.9 * value * (1 - value)
    writer.send(b"1")
solver.wait()
END
start_session
mpirun.mpich -n 2 python3 driver.py &
wait_until has_files 3 'ready.*'
run_tgfs diagnose
expect_output '^(progressing|undetermined)'
