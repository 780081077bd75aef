#!/bin/bash
# A loop sleeps until a deadline, and reads the cycle counter in a library, through a pointer that is only on the heap.
# It is not `hung`. Needs x86-64. With trigger=0 a global variable also has the pointer.
. "$CASE_COMMON"
trigger=1
compile_c clock.so -O2 -shared -fPIC << 'END'
#include <stdlib.h>
#include <x86intrin.h>
static unsigned long read_clock(void) { return __rdtsc(); }
void* create_clock(void) { void** clock = malloc(sizeof *clock); *clock = read_clock; return clock; }
END
compile_c program -g -O2 -DIS_ONLY_ON_HEAP=$trigger -Wl,-z,now ./clock.so << 'END'
#include <unistd.h>
typedef unsigned long (*volatile Clock)(void);
Clock* create_clock(void);
Clock default_clock;
int main(void) {
  Clock* clock = create_clock();
  if (!IS_ONLY_ON_HEAP) default_clock = *clock;
  for (unsigned long deadline = (*clock)() + 900000000000UL; (*clock)() < deadline;) usleep(1000);
}
END
start_job 1 ./program
start_session
run_tgfs diagnose
expect_output '^(progressing|undetermined)'
