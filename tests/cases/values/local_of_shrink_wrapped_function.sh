#!/bin/bash
# A function of `clang -g -O2` sets up its frame only after an early return, and then waits in a call with eight arguments.
# `variables` shows the true values of its locals. With trigger=0 the call has six arguments, so nothing is pushed.
# packages: clang
. "$CASE_COMMON"
trigger=1
CC=clang compile_c program -g -O2 -DTRIGGER="$trigger" << 'END'
#include <unistd.h>
__attribute__((weak)) void exchange_halo(long first, ...) { pause(); }
__attribute__((weak)) long advance(int is_active, ...) {
  if (!is_active) return 0;
  volatile long step = 100, rank = 7, size = 64;
  if (TRIGGER) exchange_halo(1, 2, 3, 4, 5, 6, 77L, 88L); else exchange_halo(1, 2, 3, 4, 5, 6);
  return step + rank + size;
}
__attribute__((weak)) long solve(int count) {  // This one also saves a register.
  if (!count) return 0;
  volatile long level = 3, depth = 5;
  return (TRIGGER ? advance(1, 2, 3, 4, 5, 6, 77L) : advance(1)) + level + depth + count;
}
int main(void) { return solve(1); }
END
start_job 1 ./program
wait_until_idle
start_session
run_tgfs read jobs/job/@0:timeout=30s/variables
for line in advance.{'step: 100','rank: 7','size: 64'} solve.{'level: 3','depth: 5'}; do expect_output "$line$"; done
