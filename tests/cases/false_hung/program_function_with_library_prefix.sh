#!/bin/bash
# A rank that computes in its own function `opal_opacity` is not `hung`.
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
expect_output '^progressing'
