#!/bin/bash
# `tgfs watch --after 10s` reports a hang that starts within its first window at most 16 s later.
# exclusive: yes
. "$CASE_COMMON"
trigger=1
compile_c program -g -O2 -lm << 'END'
#include <math.h>
#include <unistd.h>
volatile double sum;
int main(void) {
  for (long index = 0; index % 100000 != 0 || access("hang", F_OK); ++index) sum += sin(index);
  pause();
}
END
start_job 1 ./program
start_session
if ((!trigger)); then touch hang; wait_until has_states S "${rank_pids[0]}"; fi
timeout 70 tgfs watch --after 10s &
watch_pid=$!
sleep 1
touch hang
hang_time_ms=$(get_time_ms)
wait $watch_pid || exit_status=$?
expect_status 4
expect_at_most 'milliseconds from the hang to the report' 16000 $(($(get_time_ms) - hang_time_ms))
