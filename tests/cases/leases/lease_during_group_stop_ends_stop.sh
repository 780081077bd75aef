#!/bin/bash
# A rank's main thread is in one long system call (state R), and a worker takes the signal of an `ok` `signal TSTP`.
# A `stop_for` and its `release` do not end that stop. With trigger=0 the lease follows the main thread's stop.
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
start_job 1 perl -e 'setpgrp; exec "./program"'  # Linux discards SIGTSTP in an orphaned process group.
start_session
touch start
wait_until test -e started
tgfs write jobs/job/@all/ctl 'signal TSTP'
has_stopped_thread() { grep -q ') T ' /proc/"${rank_pids[0]}"/task/*/stat; }
wait_until has_stopped_thread
((trigger)) || wait_until has_states T "${rank_pids[0]}"
run_tgfs write jobs/job/@all/ctl 'stop_for 1h'
wait_until has_states T "${rank_pids[0]}"
run_tgfs write jobs/job/@all/ctl release
! poll_until 1 test -e returned || fail_case 'the release has ended the earlier stop'
