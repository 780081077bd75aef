#!/bin/bash
# A retry loop that stores its elapsed time in a `double` is not `progressing`.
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
expect_output '^stalled'
