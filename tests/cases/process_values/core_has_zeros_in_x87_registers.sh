#!/bin/bash
# An optimized loop keeps a `long double` with the value 2.5 in an x87 register. gdb must show that value from the core
# of `tgfs gdb`, or none, but not 0.
# packages: gdb
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 -fno-inline -DREAL="$( ((trigger)) && echo long double || echo double)" << 'END'
volatile REAL initial_residual = 2.5, factor = 1, tolerance = 1;
REAL iterate(void) {
  REAL residual = initial_residual;
  while (residual > tolerance) residual *= factor;
  return residual;
}
int main(void) { return iterate(); }
END
start_job 1 ./program
start_session
# The debug information has the variable at only some instructions of the loop.
for attempt in {1..10}; do
  run_tgfs gdb job 0 -- -batch -ex 'print residual' -ex 'info registers mxcsr fctrl'
  expect_output '^\$1 = (2\.5|<(unavailable|optimized out)>)'
done
