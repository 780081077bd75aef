#!/bin/bash
# A rank without signal handlers sleeps with nanosleep(&interval, &interval) in a loop. Only an interrupted sleep writes the
# remaining time, so `interval` never changes. That also holds after tgfs has read the rank's registers.
. "$CASE_COMMON"
trigger=1
compile_c program -g << 'END'
#include <stdio.h>
#include <time.h>
int main(void) {
  for (struct timespec interval = {0, 500000000}; nanosleep(&interval, &interval) == 0;) dprintf(1, "%ld\n", interval.tv_nsec);
}
END
start_job 1 ./program > intervals
start_session
file_name=registers
((trigger)) || file_name=status
for _ in {1..3}; do tgfs read jobs/job/0/$file_name > /dev/null; sleep 0.3; done
sleep 0.6
expect_equal 'interval in ns' 500000000 "$(tail -1 intervals)"
