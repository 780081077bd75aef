#!/bin/bash
# Two threads of a rank dereference a null pointer at once, as those of an OpenMP loop do. The rank has the handler of
# libtgfs-crash.so, so `watch --crash` must hold it and save the stacks of the crash.
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/watch_state.sh"
trigger=1
ulimit -c 0
compile_c program -g -O1 -DCRASHING_THREAD_COUNT=$((trigger ? 2 : 1)) << 'END'
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <time.h>
#include <unistd.h>
atomic_int arrival_count;
void* run_worker(void* index) {
  while (access("may_crash", F_OK)) usleep(10000);
  // Returns when both threads have a CPU.
  for (int round = 1; round <= 1000; round++) for (arrival_count++; arrival_count < 2 * round;);
  if ((long)index < CRASHING_THREAD_COUNT) *(volatile int*)0 = 1;
  for (;;) pause();
}
int main(void) {
  pthread_t thread;
  pthread_create(&thread, 0, run_worker, (void*)1);
  run_worker(0);
}
END
crash_library=$(dirname "$TGFS_LIBRARY")/libtgfs-crash.so
start_session
for attempt in 1 2 3 4 5; do
  job_name=job$attempt
  rm -f may_crash
  start_job 1 LD_PRELOAD="$crash_library" ./program
  wait_until tgfs read "jobs/$job_name/0/status" > /dev/null
  (wait_until has_breakpoints 2; touch may_crash) &
  run_tgfs watch --crash "$job_name"
  expect_status 6
  expect_output 'while it was held'
done
