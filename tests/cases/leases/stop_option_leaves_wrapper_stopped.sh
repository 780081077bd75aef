#!/bin/bash
# The ranks run below `script -c`, which gives them a terminal, and a wrapper that tgfs knows. Like nsenter, su and
# runuser, it stops itself when its child stops. After `tgfs stacks --stop` the job must go on and end. With trigger=0
# the read has no --stop.
# packages: libopenmpi-dev openmpi-bin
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
SHELL=/bin/bash mpirun.openmpi -n 2 script -qec ./solver /dev/null < /dev/null > job.log 2>&1 &
launcher_pid=$!
wait_until has_lines 2 started
start_session
if ((trigger)); then run_tgfs stacks --stop; else run_tgfs stacks; fi
expect_status 0
run_tgfs down
touch may_finish
poll_until 15 test ! -e "/proc/$launcher_pid" || fail_case "the job does not end; stopped: $(grep -h ') T ' /proc/[0-9]*/stat | cut -d ' ' -f 1-3)"
