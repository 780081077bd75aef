#!/bin/bash
# A worker thread computes in a variable on the stack of the main thread, which waits in pthread_join. The job is not
# `hung`. With trigger=0 the variable is static.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O2 -DIS_ON_STACK=$trigger << 'END'
#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>
void* run_worker(void* argument) {
  volatile double* residual = argument;
  for (creat("ready", 0644); *residual > 1e-9; usleep(20000)) *residual *= 0.999;
  return 0;
}
int main(void) {
  static double static_residual = 1;
  double local_residual = 1;
  pthread_t thread;
  pthread_create(&thread, 0, run_worker, IS_ON_STACK ? &local_residual : &static_residual);
  pthread_join(thread, 0);
}
END
start_job 1 ./program
wait_until has_files 1 ready
run_tgfs diagnose
expect_output '^(progressing|undetermined)'
