#!/bin/bash
# A rank computes, and blocks for good 1 s after the start of `tgfs watch --after 10s`. The report can be a fifth of
# `--after` late, so it comes within 12 s of the hang; this case allows 16 s. With trigger=0 the rank blocks before the
# watch starts.
# exclusive: yes
# expected_failure: race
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
