#!/bin/bash
# Rank 1 loops for ever below a Python driver that only awaits it, with a timeout of a day. The driver has an unused UDP socket, as
# for a log, which cannot reach the rank. `tgfs watch` reports the hang. trigger=0 omits the socket.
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
cat > driver.py << 'END'
import os, socket, subprocess
log_socket = socket.socket(type=socket.SOCK_DGRAM) if os.environ["trigger"] == "1" else None
subprocess.run("./solver", close_fds=False, timeout=86400)
END
start_session
mpirun.mpich -n 2 python3 driver.py &
wait_until has_files 2 'ready.*'
run_command timeout 12 tgfs watch --after 2s
expect_status 4
