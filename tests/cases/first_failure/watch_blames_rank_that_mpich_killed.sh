#!/bin/bash
# Rank 3 of an MPICH job dies of SIGSEGV while the others wait in a barrier, and mpiexec then kills them with SIGKILL.
# No daemon has a fault. `watch` must name rank 3 as the first failure, and not a rank that the launcher killed.
# packages: mpich libmpich-dev
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/watch_state.sh"
trigger=1
ulimit -c 0
CC=mpicc.mpich compile_c program -g << 'END'
#include <fcntl.h>
#include <mpi.h>
#include <unistd.h>
int main(void) {
  int rank;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 3) {
    creat("ready", 0644);
    while (access("may_crash", F_OK));
    *(volatile int*)0 = 1;
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
}
END
# In the control, the launcher kills no rank at once.
options=()
if ((!trigger)); then options=(-disable-auto-cleanup); fi
start_session
failures=()
for attempt in {1..12}; do
  rm -f ready may_crash
  mpiexec.mpich "${options[@]}" -n 4 ./program > /dev/null 2>&1 &
  launcher_pid=$!
  wait_until test -e ready
  (wait_until has_monitored_ranks 4; touch may_crash; sleep 0.5; kill "$launcher_pid" 2> /dev/null || true) &
  run_tgfs watch
  expect_status 6
  has_output 'rank 3 .*SIGSEGV' || failures+=("$output;")
  wait || true
done
expect_equal "wrong reports (${#failures[@]} of 12)" '' "${failures[*]}"
