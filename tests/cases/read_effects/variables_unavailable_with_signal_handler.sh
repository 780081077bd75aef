#!/bin/bash
# A rank has a SIGTERM handler for checkpoints and a helper thread, as every MPI rank has. Its main thread sleeps. Its step is in a
# callee-saved register, so `variables` marks it, and shows it after a `stop`. With trigger=0 there is no handler.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O2 -DHAS_HANDLER=$trigger << 'END'
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
void save_checkpoint(int number) {}
void* run_helper(void* argument) { for (;;) pause(); }
int main(int argument_count, char** arguments) {
  pthread_t helper;
  if (HAS_HANDLER) signal(SIGTERM, save_checkpoint);
  pthread_create(&helper, 0, run_helper, 0);
  for (int step = argument_count + 41;; step++) { pause(); printf("%d\n", step); }
}
END
start_job 1 ./program
wait_until_idle
start_session
run_tgfs read jobs/job/0/variables
expect_output 'main.step: <unavailable>'
run_tgfs write jobs/job/0/ctl stop
run_tgfs read jobs/job/0/variables
expect_output 'main.step: 42'
