#!/bin/bash
# A loop that sleeps until the cycle counter reaches a deadline is not `hung`. Needs x86-64.
# timeout: 180
. "$CASE_COMMON"
trigger=1
compile_c program -g -O2 -DUSES_CYCLE_COUNTER=$trigger << 'END'
#include <time.h>
#include <unistd.h>
#include <x86intrin.h>
static unsigned long read_clock(void) {
  if (USES_CYCLE_COUNTER) return __rdtsc();
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000000UL + now.tv_nsec;
}
int main(void) {
  for (unsigned long deadline = read_clock() + 300000000000UL; read_clock() < deadline;) usleep(1000);
}
END
start_job 1 ./program
start_session
run_tgfs diagnose
expect_output '^(progressing|undetermined)'
