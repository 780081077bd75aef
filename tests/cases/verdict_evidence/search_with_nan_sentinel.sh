#!/bin/bash
# A finite search counts, and its result is NaN until it finds the target. The job is not hung.
# With trigger=0 its result changes in each step.
. "$CASE_COMMON"
trigger=1
compile_c search -g -O2 -DTRIGGER=$trigger << 'END'
#include <math.h>
#include <stdio.h>
int main(void) {
  volatile double best = TRIGGER ? NAN : 0;
  for (volatile unsigned long index = 0; index < ~0UL; index++)
    if (index == 0xffffffffff) { best = index; break; }
    else if (!TRIGGER) best += 0.37;
  printf("%f\n", best);
}
END
start_job 1 ./search
start_session
for _ in 1 2 3; do
  run_tgfs diagnose
  expect_output '^(progressing|undetermined)'
done
