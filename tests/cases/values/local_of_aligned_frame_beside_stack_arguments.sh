#!/bin/bash
# A function, built with `clang -g -O2 -fno-omit-frame-pointer`, has a 64-byte aligned array and waits in a call with eight
# arguments. `variables` shows the true values of its locals or a mark. With trigger=0 the array has the default alignment.
# packages: clang
. "$CASE_COMMON"
trigger=1
CC=clang compile_c program -g -O2 -fno-omit-frame-pointer -DALIGNMENT=$((trigger ? 64 : 16)) << 'END'
#include <unistd.h>
__attribute__((weak)) void exchange_halo(double* halo, ...) { pause(); }
int main(void) {
  volatile long step = 100, rank = 7, size = 64;
  _Alignas(ALIGNMENT) double halo[8];
  exchange_halo(halo, 2, 3, 4, 5, 6, 77L, 88L);
  return step + rank + size;
}
END
start_job 1 ./program
wait_until_idle
start_session
run_tgfs read jobs/job/0/variables
expect_output '^main.step: (100|<.*>)$'
expect_output '^main.rank: (7|<.*>)$'
