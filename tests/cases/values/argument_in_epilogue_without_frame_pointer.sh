#!/bin/bash
# A running rank, built with `clang -g -O2`, only calls advance(100), which takes the argument's address. A read at its
# `ret`, after the stack pointer has been restored, shows the true value or a mark, and never half of the return
# address. With trigger=0 the build keeps frame pointers.
# packages: clang
. "$CASE_COMMON"
trigger=1
options=(-g -O2)
((trigger)) || options+=(-fno-omit-frame-pointer)
CC=clang compile_c program "${options[@]}" << 'END'
volatile long total;
__attribute__((weak)) void add_step(volatile int* step) { total += *step; }
__attribute__((weak)) void advance(int step) { add_step(&step); }
int main(void) { for (;;) advance(100); }
END
start_job 1 ./program
start_session
output=$(for _ in {1..400}; do tgfs read jobs/job/0/variables; done | grep '^advance\.step' | sort | uniq -c)
echo "$output"
expect_output 'advance.step: 100$'
expect_equal 'values that the argument never had' '' "$(grep -Ev 'step: 100$|: <.*>$' <<< "$output" | xargs)"
