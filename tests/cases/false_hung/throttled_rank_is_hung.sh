#!/bin/bash
# A limiter alternates SIGSTOP and SIGCONT, as cpulimit and gang scheduling do. The rank computes new values between any
# two samples, but each sample finds it stopped. `tgfs watch` does not report a hang, and exits with status 0 when the
# job ends. The rank runs for 4% of the time, so a window has only stopped samples with a probability of 0.8.
# With trigger=0 the limiter sends no SIGSTOP.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 << 'END'
#include <stdio.h>
#include <unistd.h>
int main(void) {
  double value = 0.3;
  while (access("end_trigger", F_OK)) {
    for (int index = 0; index < 1000000; index++) value = 3.9 * value * (1 - value);
    dprintf(1, "%f\n", value);
  }
}
END
start_job 1 ./program > results
wait_until has_lines 1 results
start_session
while ((trigger)) && kill -STOP "${rank_pids[0]}"; do sleep 0.23; kill -CONT "${rank_pids[0]}"; sleep 0.01; done &
(sleep 12; touch end_trigger) &
result_count=$(wc -l < results)
run_tgfs watch --after 3s
echo "results during the watch: $(($(wc -l < results) - result_count))"
expect_status 0
