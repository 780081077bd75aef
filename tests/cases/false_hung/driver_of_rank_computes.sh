#!/bin/bash
# The launcher starts a Python driver, which feeds its MPI solver through a pipe. The solver is the rank. While the driver
# computes the next input, the job is not `hung`.
# packages: mpich libmpich-dev
. "$CASE_COMMON"
trigger=1  # 0: the solver is the parent of the driver.

CC=mpicc.mpich compile_c solver -g -DTRIGGER=$trigger << 'END'
#include <mpi.h>
#include <stdio.h>
int main(void) {
  double value;
  MPI_Init(0, 0);
  FILE* input = TRIGGER ? stdin : popen("python3 driver.py 0", "r");
  fclose(fopen("ready", "w"));
  fscanf(input, "%lf", &value);
  MPI_Finalize();
}
END
cat > driver.py << 'END'
import subprocess, sys
solver = subprocess.Popen("./solver", stdin=subprocess.PIPE, text=True, close_fds=False) if sys.argv[1] == "1" else None
value = 0.3
while value > 0:
    for _ in range(100000):
        value = 3.9 * value * (1 - value)
solver.communicate(f"{value}\n") if solver else print(value)
END
start_session
if ((trigger)); then command=(python3 driver.py 1); else command=(./solver); fi
mpirun.mpich -n 1 "${command[@]}" &
wait_until test -e ready
run_tgfs diagnose
expect_output '^progressing'
