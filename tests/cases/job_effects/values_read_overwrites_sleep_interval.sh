#!/bin/bash
# A loop passes its interval as both arguments of nanosleep, which Linux overwrites only after a signal. A read of
# `values/` for a local in a register interrupts the sleep on purpose. That must not change the program's memory, and so
# shorten all of its later sleeps. The manual states this only for a sleep that starts at the interrupt.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O2 << 'END'
#include <stdio.h>
#include <time.h>
int main(void) {
  struct timespec interval = {3, 0};
  for (long step = 0;; step++) {
    int result = nanosleep(&interval, &interval);
    dprintf(1, "step %ld: result %d, interval %ld ms\n", step, result, interval.tv_sec * 1000 + interval.tv_nsec / 1000000);
  }
}
END
start_session
start_job 1 ./program > program.log
wait_until has_lines 1 program.log
sleep 1
run_tgfs read "jobs/job/0/$( ((trigger)) && echo values/step || echo variables)"
if ((trigger)) && [[ $(uname -m) == x86_64 ]]; then expect_output '^[0-9]+$'; fi
wait_until has_lines 2 program.log
expect_equal 'second sleep' 'step 1: result 0, interval 3000 ms' "$(sed -n 2p program.log)"
