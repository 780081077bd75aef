#!/bin/bash
# A loop that reads a clock through `syscall` until a deadline is not `hung`. With trigger=0 it calls `clock_gettime`.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 -DUSES_SYSCALL=$trigger << 'END'
#include <fcntl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
__attribute__((noipa)) int has_expired(time_t deadline) {
  struct timespec now;
  USES_SYSCALL ? syscall(SYS_clock_gettime, CLOCK_REALTIME, &now) : clock_gettime(CLOCK_REALTIME, &now);
  return now.tv_sec > deadline;
}
int main(void) {
  const time_t deadline = time(0) + 600;
  for (creat("ready", 0644); !has_expired(deadline);) usleep(10000);
}
END
start_job 1 ./program
wait_until has_files 1 ready
run_tgfs diagnose job
expect_output '^(progressing|undetermined)'
