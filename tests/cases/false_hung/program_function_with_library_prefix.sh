#!/bin/bash
# A rank without any communication library computes in its own function `opal_opacity`. Its sum and its index change in
# every iteration, so the verdict is not `hung`, also with a `--cut` that does not match this name. With trigger=0 the
# function is named `get_opacity`.
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
if ((trigger)); then function_name=opal_opacity; else function_name=get_opacity; fi
compile_c program -g -O2 -fno-inline -fno-ipa-cp -DFUNCTION=$function_name -lm << 'END'
#include <math.h>
#include <stdio.h>
double FUNCTION(long count) {
  double sum = 0;
  for (long index = 0; index < count; ++index) sum += sin(index);
  return sum;
}
int main(void) { printf("%g\n", FUNCTION(10000000000)); }
END
start_job 1 ./program
start_session
run_tgfs diagnose --cut '^P?MPI_'
expect_output '^(progressing|undetermined)'
