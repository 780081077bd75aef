#!/bin/bash
# perf_event_open is refused. A rank alternates 20 ms of computation with opening /dev/urandom, reading 1 MiB and closing
# it. No read of `stack` makes the rank's read return a short count. With trigger=0 the reads are of `status`.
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
compile_c program -g -O1 -fno-inline << 'END'
#include <fcntl.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
static char buffer[1 << 20];
long get_time_us(void) { struct timespec now; clock_gettime(CLOCK_MONOTONIC, &now); return now.tv_sec * 1000000 + now.tv_nsec / 1000; }
int main(void) {
  for (;;) {
    for (long end_us = get_time_us() + 20000; get_time_us() < end_us;);
    const int descriptor = open("/dev/urandom", O_RDONLY);
    const ssize_t byte_count = read(descriptor, buffer, sizeof buffer);
    close(descriptor);
    if (byte_count != sizeof buffer) dprintf(1, "read returned %zd of %zu\n", byte_count, sizeof buffer);
  }
}
END
start_job 1 ./program > short_reads
run_command ./refuse_perf_events tgfs up
file_name=stack
((trigger)) || file_name=status
for ((deadline = SECONDS + 10; SECONDS < deadline;)); do tgfs read jobs/job/@0:timeout=300ms/$file_name &> /dev/null || true; done
expect_equal "short reads ($(head -1 short_reads))" 0 "$(wc -l < short_reads)"
