#!/bin/bash
# GCC compiles the body of a loop to a vector version and a scalar one, and this program runs only the second, 1,000
# times a second. After an `ok` `break program.c:4`, that line must hold the rank. gdb sets both locations.
. "$CASE_COMMON"
trigger=1
compile_c program -g "$( ((trigger)) && echo -O3 || echo -O1)" << 'END'
#include <unistd.h>
__attribute__((noinline)) void add_scaled(double* sums, double* terms, int count) {
  for (int index = 0; index < count; index++)
    sums[index] += 2 * terms[index];
}
double sums[64], terms[64];
volatile int count = 1;
int main(void) { for (;; usleep(1000)) add_scaled(sums, terms, count); }
END
start_job 1 ./program
start_session
run_tgfs write jobs/job/@0/ctl break program.c:4
((exit_status == 0)) || exit 0
poll_until 3 has_states T "${rank_pids[0]}" || fail_case 'the rank has run the line for 3 s without a hold'
