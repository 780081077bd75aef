#!/bin/bash
# A running rank, built with `gcc -g -O0`, only calls advance(100), whose argument is `register`. A read in the prologue
# shows the true value or a mark, and never what the caller left in that register. With trigger=0 it is not `register`.
. "$CASE_COMMON"
trigger=1
storage_class=''
((!trigger)) || storage_class=register
compile_c program -g -O0 << END
volatile long total;
void add_step(int amount) { total += amount; }
void advance($storage_class int step) { add_step(1); total += step; }
int main(void) { for (;;) advance(100); }
END
start_job 1 ./program
start_session
output=$(for _ in {1..400}; do tgfs read jobs/job/0/variables; done | grep '^advance\.step' | sort | uniq -c)
echo "$output"
expect_output 'advance.step: 100$'
expect_equal 'values that the argument never had' '' "$(grep -Ev 'step: 100$|: <.*>$' <<< "$output" | xargs)"
