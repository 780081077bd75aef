#!/bin/bash
# Two threads of a rank call abort at once, as those of an OpenMP loop do. `watch --crash` saves its report, releases
# the rank and exits with 6. The rank must then die, and not stay stopped until a lease of 60 s expires.
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/watch_state.sh"
trigger=1
ulimit -c 0
compile_c program -g -O1 -DCRASHING_THREAD_COUNT=$((trigger ? 2 : 1)) << 'END'
#include <pthread.h>
#include <stdlib.h>
#include <stdatomic.h>
#include <unistd.h>
atomic_int arrival_count;
void* run_worker(void* index) {
  while (access("may_crash", F_OK)) usleep(10000);
  // Returns when both threads have a CPU.
  for (int round = 1; round <= 1000; round++) for (arrival_count++; arrival_count < 2 * round;);
  if ((long)index < CRASHING_THREAD_COUNT) abort();
  for (;;) pause();
}
int main(void) {
  pthread_t thread;
  pthread_create(&thread, 0, run_worker, (void*)1);
  run_worker(0);
}
END
start_session
is_gone() { [[ ! -e /proc/$1 ]] || has_states Z "$1"; }
for attempt in 1 2 3 4 5; do
  job_name=job$attempt
  rm -f may_crash
  start_job 1 ./program
  wait_until tgfs read "jobs/$job_name/0/status" > /dev/null
  (wait_until has_breakpoints 1; touch may_crash) &
  run_tgfs watch --crash "$job_name"
  expect_status 6
  expect_output 'while it was held'
  poll_until 5 is_gone "${rank_pids[-1]}" ||
    fail_case "5 s after the exit of watch, the rank has the state $(get_states "${rank_pids[-1]}")"
done
