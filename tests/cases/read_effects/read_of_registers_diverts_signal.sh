#!/bin/bash
# A rank's main thread computes, beside a helper thread. A timer keeps sending SIGALRM, which Linux gives to the main thread,
# also while tgfs reads `registers`. With trigger=0 the reads are of `status`.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 << 'END'
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
volatile int needs_timer;
void handle_signal(int number) {
  if (gettid() != getpid()) dprintf(1, "diverted\n");
  needs_timer = 1;
}
void* run_helper(void* argument) { for (needs_timer = 1;;) pause(); }
int main(void) {
  pthread_t helper;
  signal(SIGALRM, handle_signal);
  pthread_create(&helper, 0, run_helper, 0);
  for (;;) if (needs_timer) needs_timer = 0, ualarm(500, 0);
}
END
start_job 1 ./program > log
start_session
if ((trigger)); then file_name=registers; else file_name=status; fi
poll_until 2 eval "tgfs read jobs/job/0/$file_name > /dev/null; test -s log" || true
expect_equal 'diverted signals' 0 "$(wc -l < log)"
