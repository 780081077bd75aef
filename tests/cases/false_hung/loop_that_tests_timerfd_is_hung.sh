#!/bin/bash
# A rank polls for an optional file, and gives up when a nonblocking timerfd of 60 s expires. A loop with a deadline is
# not `hung`. With trigger=0 it compares `time(0)` with the deadline.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 -DUSES_TIMER=$trigger << 'END'
#include <fcntl.h>
#include <sys/timerfd.h>
#include <unistd.h>
int main(void) {
  const int timer = timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK);
  const time_t deadline = time(0) + 60;
  long expiry_count;
  timerfd_settime(timer, 0, &(struct itimerspec){.it_value = {60}}, 0);
  creat("ready", 0644);
  while (access("optional", F_OK) && (USES_TIMER ? read(timer, &expiry_count, 8) < 0 : time(0) < deadline)) usleep(10000);
}
END
start_job 1 ./program
wait_until has_files 1 ready
run_tgfs diagnose job
expect_output '^(progressing|undetermined)'
