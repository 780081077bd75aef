#!/bin/bash
# A rank waits forever for a file that nobody creates. Each retry stores the elapsed time in a `double`. A retry loop
# that reads a clock is `undetermined`. It is not `progressing`, which `tgfs watch` does not even log. With trigger=0
# the elapsed time is an integer.
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
if ((trigger)); then time_type=double; else time_type=long; fi
compile_c program -g -O0 -DTIME_TYPE=$time_type << 'END'
#include <time.h>
#include <unistd.h>
TIME_TYPE get_time_ms(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (TIME_TYPE)now.tv_sec * 1000 + (TIME_TYPE)now.tv_nsec / 1000000;
}
int main(void) {
  TIME_TYPE start_ms = get_time_ms();
  while (access("checkpoint", F_OK)) {
    TIME_TYPE elapsed_ms = get_time_ms() - start_ms;
    if (elapsed_ms > 86400000) return 1;
    usleep(100000);
  }
}
END
start_job 1 ./program
start_session
run_tgfs diagnose
expect_output '^(undetermined|hung)'
