#!/bin/bash
# A running rank, built with `gcc -g -O0`, only calls advance(100). That function has a local with an alignment of 64
# bytes, so GCC locates its variables from the stack pointer. A read after `leave` shows the true value or a mark, and
# never a word of the caller's frame. With trigger=0 the alignment is 8.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O0 -DALIGNMENT=$((trigger ? 64 : 8)) << 'END'
volatile long total;
void add_step(long* sum) { total += *sum; }
void advance(int step) { _Alignas(ALIGNMENT) long sum = step; add_step(&sum); }
int main(void) { for (;;) advance(100); }
END
start_job 1 ./program
start_session
output=$(for _ in {1..400}; do tgfs read jobs/job/0/variables; done | grep '^advance\.step' | sort | uniq -c)
echo "$output"
expect_output 'advance.step: 100$'
expect_equal 'values that the argument never had' '' "$(grep -Ev 'step: 100$|: <.*>$' <<< "$output" | xargs)"
