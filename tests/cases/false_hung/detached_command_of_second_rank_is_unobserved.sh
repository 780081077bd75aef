#!/bin/bash
# Each rank works in its own directory. Rank 1 starts a detached tool there, with a clean environment and its own log, and waits for
# the result on a FIFO. The tool computes, so the job is not `hung`. With trigger=0 rank 0 starts the tool.
# packages: libopenmpi-dev openmpi-bin
. "$CASE_COMMON"
trigger=1
compile_c tool -O1 << 'END'
#include <fcntl.h>
volatile double sum;
int main(void) { creat("../ready", 0644); for (long index = 1; index < 100000000000; index++) sum += 1.0 / index; open("result", O_WRONLY); }
END
CC=mpicc compile_c solver -g -DTRIGGER="$trigger" << 'END'
#include <fcntl.h>
#include <mpi.h>
int main(void) {
  int rank;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  chdir(rank ? "rank1" : "rank0");
  if (rank == TRIGGER) {
    system("mkfifo result; env -i setsid --fork ../tool < /dev/null > tool.log 2>&1");
    open("result", O_RDONLY);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
}
END
mkdir rank0 rank1
start_session
mpirun -n 2 ./solver > /dev/null &
wait_until test -e ready
run_tgfs diagnose
expect_output '^stalled'
