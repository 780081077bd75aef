#!/bin/bash
# The main thread has exited, and a worker waits for a timerfd. The job is not `hung`. With trigger=0 the main thread
# joins the worker.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 -DEXITS=$trigger << 'END'
#include <pthread.h>
#include <sys/timerfd.h>
#include <unistd.h>
void* run_worker(void* argument) {
  long count;
  int timer = timerfd_create(CLOCK_MONOTONIC, 0);
  timerfd_settime(timer, 0, &(struct itimerspec){.it_value = {600}}, 0);
  read(timer, &count, sizeof count);
  return 0;
}
int main(void) {
  pthread_t thread;
  pthread_create(&thread, 0, run_worker, 0);
  if (EXITS) pthread_exit(0);
  pthread_join(thread, 0);
}
END
start_job 1 ./program
wait_until_idle
start_session
run_tgfs diagnose
expect_output '^stalled'
