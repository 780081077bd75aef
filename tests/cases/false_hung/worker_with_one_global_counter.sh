#!/bin/bash
# A worker thread takes steps whose only trace is one global counter, and then ends the main thread's read. The job is not
# `hung`. With trigger=0 each step also computes a value.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O2 -DONLY_COUNTS=$trigger << 'END'
#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>
volatile long step;
volatile double value = 1;
void* run_worker(void* argument) {
  for (; step < 10000; step++, usleep(20000)) if (!ONLY_COUNTS) value *= 1.001;
  open("result", O_WRONLY);
  return 0;
}
int main(void) {
  pthread_t thread;
  pthread_create(&thread, 0, run_worker, 0);
  open("result", O_RDONLY);
}
END
mkfifo result
start_job 1 ./program
start_session
run_tgfs diagnose
expect_output '^(progressing|undetermined)'
