#!/bin/bash
# A main thread that locks its mutex again is not `hung` while the worker that will unlock it computes.
. "$CASE_COMMON"
trigger=1
compile_c solver -g -O1 -DUSES_MUTEX=$trigger << 'END'
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
pthread_mutex_t result_mutex = PTHREAD_MUTEX_INITIALIZER;
double field[1 << 16];
void* compute_field(void* argument) {
  while (access("finish", F_OK)) for (long index = 0; index < 1L << 27; index++) field[index % (1 << 16)] += 0.37;
  pthread_mutex_unlock(&result_mutex);
}
int main(void) {
  pthread_t worker;
  pthread_mutex_lock(&result_mutex);
  pthread_create(&worker, 0, compute_field, 0);
  if (USES_MUTEX) pthread_mutex_lock(&result_mutex); else pthread_join(worker, 0);
  puts("finished");
}
END
start_job 1 ./solver > log
start_session
run_tgfs diagnose job
touch finish
wait_until grep -q finished log
expect_output '^(progressing|undetermined)'
