#!/bin/bash
# A rank spends about 80% of its time in system calls that do not sleep. At least half of its stacks show them.
# With trigger=0 it sleeps for that time instead. A privileged node server samples the kernel too.
# user: root
. "$CASE_COMMON"
trigger=1
compile_c program -DTRIGGER=$trigger << 'END'
#include <sys/time.h>
long get_time_us(void) { struct timeval time; gettimeofday(&time, 0); return time.tv_sec * 1000000 + time.tv_usec; }
void call_kernel(int descriptor) { static char buffer[16 << 20]; if (TRIGGER) read(descriptor, buffer, sizeof buffer); else usleep(20000); }
int main(void) {
  int descriptor = open("/dev/zero", 0);
  for (;;) {
    long start_time = get_time_us();
    call_kernel(descriptor);
    for (long end_time = start_time + (get_time_us() - start_time) * 5 / 4; get_time_us() < end_time;) {}
  }
}
END
start_job 1 ./program
start_session
call_count=0
for _ in {1..40}; do
  run_tgfs read jobs/job/0/stack
  if has_output call_kernel; then call_count=$((call_count + 1)); fi
done
expect_at_most 'of 40 stacks, those outside the call' 20 $((40 - call_count))
