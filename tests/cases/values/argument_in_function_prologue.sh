#!/bin/bash
# A running rank, built with `-g -O0`, only ever calls advance(100) and report(-5). A read of `variables` that stops it
# in a prologue, before the argument is stored in the frame, shows the true value or a mark, and never the stale word of
# an earlier call. With trigger=0 the build has `-Og`, which locates the argument in its register.
. "$CASE_COMMON"
trigger=1
if ((trigger)); then optimization=-O0; else optimization=-Og; fi
compile_c program -g $optimization -fno-inline << 'END'
volatile long total;
void advance(int step) { total += step; }
void report(int code) { total -= code; }
int main(void) {
  for (;;) { advance(100); report(-5); }
}
END
start_job 1 ./program
start_session
output=$(for _ in {1..300}; do tgfs read jobs/job/0/variables; done | grep -E '^(advance|report)\.' | sort | uniq -c)
echo "$output"
expect_output 'advance.step: 100$'
expect_equal 'values that the arguments never had' '' "$(grep -Ev 'step: 100$|code: -5$|: <.*>$' <<< "$output" | xargs)"
