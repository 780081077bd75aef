#!/bin/bash
# The driver of rank 1 stages an input at 1 MB/s, and then notifies its solver through a socket pair.
# The job is not `hung`. With trigger=0 it uses a pipe.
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
reader, writer = [end.detach() for end in socket.socketpair()] if os.environ["trigger"] == "1" else os.pipe()
solver = subprocess.Popen("./solver", stdin=reader, close_fds=False)
os.close(reader)
if os.environ["PMI_RANK"] == "1":
    with open("ready.input", "wb", 0) as file:
        for _ in range(1800):
            file.write(bytes(50000))
            time.sleep(0.05)
    os.write(writer, b"1")
solver.wait()
END
start_session
mpirun.mpich -n 2 python3 driver.py &
wait_until has_files 3 'ready.*'
run_tgfs diagnose
expect_output '^progressing'
