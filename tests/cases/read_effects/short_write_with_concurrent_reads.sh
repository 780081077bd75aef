#!/bin/bash
# perf_event_open is refused. A rank alternates 20 ms of computation with a blocking write of 1 MiB to a
# pipe. Three clients read at once. No read of `stack` makes the rank's write return a short count. With trigger=0 the reads are of `status`.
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
    const ssize_t byte_count = write(1, buffer, sizeof buffer);
    if (byte_count != sizeof buffer) dprintf(2, "write returned %zd of %zu\n", byte_count, sizeof buffer);
  }
}
END
start_job 1 ./program 2> short_writes > >(exec cat > /dev/null)
run_command ./refuse_perf_events tgfs up
file_name=stack
((trigger)) || file_name=status
read_repeatedly() { for ((deadline = SECONDS + 20; SECONDS < deadline;)); do tgfs read jobs/job/@0:timeout=50ms/$file_name &> /dev/null || true; done; }
read_repeatedly & read_repeatedly & read_repeatedly
expect_equal "short writes ($(head -1 short_writes))" 0 "$(wc -l < short_writes)"
