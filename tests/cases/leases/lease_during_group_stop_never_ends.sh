#!/bin/bash
# A rank's main thread is in one long system call (state R), and a worker takes the SIGSTOP of a `stop_for`. A second session
# issues `stop_for` before the call returns. The rank runs after both releases. With trigger=0 the second session waits for
# the main thread's stop.
. "$CASE_COMMON"
trigger=1
compile_c program << 'END'
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>
void* run_worker(void* unused) {
  for (;;) { sighold(SIGPIPE); sigrelse(SIGPIPE); usleep(1000); }
}
int main(void) {
  pthread_t thread;
  pthread_create(&thread, 0, run_worker, 0);
  prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
  while (access("start", F_OK)) usleep(10000);
  creat("started", 0600);
  // Maps only the zero page, and so needs 32 MiB of page tables.
  mmap(0, 16L << 30, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
  creat("returned", 0600);
  for (;;) pause();
}
END
start_job 1 ./program
start_session
TGFS_SESSION=$PWD/second start_session
touch start
wait_until test -e started
tgfs write jobs/job/@all/ctl 'stop_for 1h' &
writer_pid=$!
has_stopped_thread() { grep -q ') T ' /proc/"${rank_pids[0]}"/task/*/stat; }
wait_until has_stopped_thread
((trigger)) || wait_until has_states T "${rank_pids[0]}"
TGFS_SESSION=$PWD/second run_tgfs write jobs/job/@all/ctl 'stop_for 1h'
wait "$writer_pid" || true
wait_until has_states T "${rank_pids[0]}"
run_tgfs write jobs/job/@all/ctl release
TGFS_SESSION=$PWD/second run_tgfs write jobs/job/@all/ctl release
poll_until 3 test -e returned || fail_case "after both releases, the rank's state is $(get_states "${rank_pids[0]}")"
