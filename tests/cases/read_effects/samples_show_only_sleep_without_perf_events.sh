#!/bin/bash
# perf_event_open is refused. A rank computes for 300 ms, appends 8 KB to its log and sleeps for 2 ms. Most of the stacks
# that tgfs reports as complete are in the computation. With trigger=0 the rank appends 80 bytes.
. "$CASE_COMMON"
trigger=1
compile_c refuse_perf_events << 'END'
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int argument_count, char** arguments) {
  struct sock_filter instructions[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_perf_event_open, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  struct sock_fprog filter = {4, instructions};
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)) return 1;
  return execvp(arguments[1], arguments + 1);
}
END
compile_c program -g -O1 -fno-inline -DLOG_BYTES=$((trigger ? 8000 : 80)) << 'END'
#include <time.h>
#include <unistd.h>
static char buffer[LOG_BYTES];
long get_time_us(void) { struct timespec now; clock_gettime(CLOCK_MONOTONIC, &now); return now.tv_sec * 1000000 + now.tv_nsec / 1000; }
void compute_step(void) { for (long end_us = get_time_us() + 300000; get_time_us() < end_us;); }
void write_log(void) { write(1, buffer, sizeof buffer); usleep(2000); }
int main(void) { for (;;) { compute_step(); write_log(); } }
END
start_job 1 ./program > log
run_command ./refuse_perf_events tgfs up
expect_status 0
for _ in {1..20}; do tgfs read jobs/job/@0/stack >> stacks || true; sleep 0.07; done
expect_at_most 'stacks of 20 in write_log, which takes under 1% of the time' 5 "$(grep -c write_log stacks || true)"
