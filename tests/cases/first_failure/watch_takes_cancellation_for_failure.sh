#!/bin/bash
# The user cancels a healthy job. mpirun sends SIGTERM, on which the ranks start a checkpoint, and SIGKILL a second
# later. SIGTERM came first, so `tgfs watch` names no failed rank and exits with 0. With trigger=0 the ranks have no
# handler.
# packages: libopenmpi-dev openmpi-bin
# expected_failure: strict
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/watch_state.sh"
trigger=1
CC=mpicc.openmpi compile_c solver -g -O2 -DHAS_HANDLER=$trigger << 'EOF'
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
volatile sig_atomic_t should_checkpoint;
void request_checkpoint(int signal_number) { should_checkpoint = 1; }
int main(void) {
  MPI_Init(0, 0);
  if (HAS_HANDLER) signal(SIGTERM, request_checkpoint);
  puts("ready"); fflush(stdout);
  while (!should_checkpoint) usleep(10000);
  sleep(20);  // Stands for the checkpoint.
  MPI_Finalize();
}
EOF
start_session
mpirun.openmpi -n 3 ./solver > log 2>&1 &
launcher_pid=$!
wait_until has_lines 3 log
(wait_until has_monitored_ranks 3; kill -TERM $launcher_pid) &
run_tgfs watch
check_known_issue expect_status 0
