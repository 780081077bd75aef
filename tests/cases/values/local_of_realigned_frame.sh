#!/bin/bash
# A function of `clang -g -O2` returns early or else realigns its stack, as for AVX data, and then waits in a call with eight
# arguments. `variables` shows the true values of its locals, or a mark. With trigger=0 the stack is not realigned.
# packages: clang
. "$CASE_COMMON"
trigger=1
CC=clang compile_c program -g -O2 -DALIGNMENT=$((trigger ? 32 : 16)) << 'END'
#include <unistd.h>
__attribute__((weak)) void exchange_halo(double* halo, ...) { pause(); }
__attribute__((weak)) long advance(int is_active) {
  if (!is_active) return 0;
  _Alignas(ALIGNMENT) double halo[4];
  volatile long step = 100, rank = 7, size = 64;
  exchange_halo(halo, 2, 3, 4, 5, 6, 77L, 88L);
  return step + rank + size;
}
int main(void) { return advance(1); }
END
start_job 1 ./program
wait_until_idle
start_session
run_tgfs read jobs/job/@0:timeout=30s/variables
for pair in step=100 rank=7 size=64; do expect_output "advance.${pair%=*}: (${pair#*=}|<unavailable>)\$"; done
