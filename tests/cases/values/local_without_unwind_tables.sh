#!/bin/bash
# A function of `clang -g -O2 -fno-asynchronous-unwind-tables` waits in a call with eight arguments. `variables` shows the
# true values of its locals, or a mark. With trigger=0 the rules are in `.eh_frame` instead of `.debug_frame`.
# packages: clang
. "$CASE_COMMON"
trigger=1
options=(-g -O2)
((!trigger)) || options+=(-fno-asynchronous-unwind-tables)
CC=clang compile_c program "${options[@]}" << 'END'
#include <unistd.h>
__attribute__((weak)) void exchange_halo(double* halo, ...) { pause(); }
__attribute__((weak)) long advance(void) {
  _Alignas(32) double halo[4];
  volatile long step = 100, rank = 7, size = 64;
  exchange_halo(halo, 2, 3, 4, 5, 6, 77L, 88L);
  return step + rank + size;
}
int main(void) { return advance(); }
END
start_job 1 ./program
wait_until_idle
start_session
run_tgfs read jobs/job/@0:timeout=30s/variables
for pair in step=100 rank=7 size=64; do expect_output "advance.${pair%=*}: (${pair#*=}|<unavailable>)\$"; done
