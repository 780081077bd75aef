#!/bin/bash
# Two ranks run two static builds of one source file, `solver_debug` and `solver_fast`, and wait in the same function.
# Programs with the same source files have one label for it, so there is one class. With trigger=0 they are dynamic.
. "$CASE_COMMON"
trigger=1
options=(-g -w -fno-inline)
((!trigger)) || options+=(-static)
echo 'volatile int step; void solve(void) { for (;;) { step++; pause(); } } int main(void) { solve(); }' > solver.c
gcc "${options[@]}" -O0 -o solver_debug solver.c
gcc "${options[@]}" -O2 -o solver_fast solver.c
start_rank 0 2 ./solver_debug
start_rank 1 2 ./solver_fast
wait_until_idle
start_session
read_stacks
expect_status 0
expect_class_count 1
