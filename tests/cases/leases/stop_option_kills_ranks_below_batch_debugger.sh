#!/bin/bash
# The ranks run as `gdb -batch -ex run -ex bt ./solver`, the usual way to get a backtrace of a crash, and a wrapper that
# tgfs knows. After `tgfs stacks --stop` they must go on; a refusal of the stop is correct too. With trigger=0 the read
# has no --stop.
# packages: gdb libopenmpi-dev openmpi-bin
. "$CASE_COMMON"
trigger=1
CC=mpicc.openmpi compile_c solver << 'END'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
void append_line(const char* path) { FILE* file = fopen(path, "a"); fprintf(file, "%d\n", getpid()); fclose(file); }
int main(void) {
  MPI_Init(0, 0);
  append_line("started");
  while (access("may_finish", F_OK)) usleep(50000);
  MPI_Finalize();
  append_line("finished");
}
END
mpirun.openmpi -n 2 gdb -q -batch -ex run -ex bt ./solver < /dev/null > job.log 2>&1 &
wait_until has_lines 2 started
start_session
if ((trigger)); then run_tgfs stacks --stop; else run_tgfs stacks; fi
touch may_finish
poll_until 10 has_lines 2 finished || fail_case "the ranks did not finish: $(grep -m 2 'SIG' job.log)"
