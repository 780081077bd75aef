#!/bin/bash
# A rank, built with `clang -g -O2`, waits in a function that has eight arguments. `variables` shows the true values of
# the caller's locals or a mark, and never the word beside them. Clang locates them from the stack pointer of the
# function's body, and then pushes two arguments. With trigger=0 the call has six arguments, so nothing is pushed.
# packages: clang
. "$CASE_COMMON"
trigger=1
CC=clang compile_c program -g -O2 -DTRIGGER="$trigger" << 'END'
#include <unistd.h>
__attribute__((weak)) void exchange_halo(long first, ...) { pause(); }
int main(void) {
  volatile long step = 100, rank = 7, size = 64;
  if (TRIGGER) exchange_halo(1, 2, 3, 4, 5, 6, 77L, 88L); else exchange_halo(1, 2, 3, 4, 5, 6);
  return step + rank + size;
}
END
start_job 1 ./program
wait_until_idle
start_session
run_tgfs read jobs/job/0/variables
expect_output '^main.step: (100|<.*>)$'
expect_output '^main.rank: (7|<.*>)$'
