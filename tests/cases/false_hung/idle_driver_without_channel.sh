#!/bin/bash
# A driver stages an input at 1 MB/s, and then creates the file that its solver polls for. The job is not `hung`.
# With trigger=0 the driver has a pipe to the solver.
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
  fclose(fopen("ready.solver", "w"));
  while (access("is_staged", F_OK)) usleep(100000);
  MPI_Finalize();
}
END
cat > driver.py << 'END'
import os, subprocess, time
solver = subprocess.Popen("./solver", stdin=None if os.environ["trigger"] == "1" else subprocess.PIPE, close_fds=False)
with open("ready.input", "wb", 0) as file:
    for _ in range(1800):
        file.write(bytes(50000))
        time.sleep(0.05)
open("is_staged", "w").close()
solver.wait()
END
start_session
mpirun.mpich -n 1 python3 driver.py &
wait_until has_files 2 'ready.*'
run_tgfs diagnose
expect_output '^(progressing|undetermined)'
