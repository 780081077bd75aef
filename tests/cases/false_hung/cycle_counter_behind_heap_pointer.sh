#!/bin/bash
# A loop sleeps until a deadline, and reads the cycle counter through a pointer that is only on the heap. It is not
# `hung`. Needs x86-64. With trigger=0 a global variable also has the pointer.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O2 -DIS_ONLY_ON_HEAP=$trigger << 'END'
#include <stdlib.h>
#include <unistd.h>
#include <x86intrin.h>
typedef unsigned long (*volatile Clock)(void);
unsigned long read_clock(void) { return __rdtsc(); }
Clock default_clock = IS_ONLY_ON_HEAP ? 0 : read_clock;
int main(void) {
  Clock* clock = malloc(sizeof *clock);
  *clock = read_clock;
  for (unsigned long deadline = (*clock)() + 900000000000UL; (*clock)() < deadline;) usleep(1000);
}
END
start_job 1 ./program
start_session
run_tgfs diagnose
expect_output '^(progressing|undetermined)'
