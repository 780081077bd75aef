#!/bin/bash
# A seccomp filter refuses perf_event_open for the daemons, as Docker's default profile does. Rank 0 alternates 5 ms of
# computation with a blocking write of 1 MiB, and rank 1 only spins. No read of `stack` makes a write return a short
# count, and rank 1 still has its stack.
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
#include <stdio.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>
static char buffer[1 << 20];
long get_time_us(void) { struct timespec now; clock_gettime(CLOCK_MONOTONIC, &now); return now.tv_sec * 1000000 + now.tv_nsec / 1000; }
void compute_step(long duration_us) { for (long end_us = get_time_us() + duration_us; get_time_us() < end_us;); }
int main(int argument_count, char** arguments) {
  if (argument_count == 1) { compute_step(600000000); return 0; }
  int sockets[2];
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
  if (fork() == 0) { while (read(sockets[1], buffer, sizeof buffer) > 0); _exit(0); }
  for (int step = 0; step < 100000; step++) {
    compute_step(5000);
    ssize_t byte_count = write(sockets[0], buffer, sizeof buffer);
    if (byte_count != sizeof buffer) dprintf(1, "step %d: write returned %zd of %zu\n", step, byte_count, sizeof buffer);
  }
}
END
start_rank 0 2 ./program write > short_writes
start_rank 1 2 ./program
if ((trigger)); then run_command ./refuse_perf_events tgfs up; else run_tgfs up; fi
expect_status 0
run_tgfs read jobs/job/@1:timeout=20s/stack
expect_status 0
expect_output compute_step
run_command python3 -c 'import os, time, tgfs
deadline, read_count = time.monotonic() + 15, 0
with tgfs.Session() as session:
    while time.monotonic() < deadline and not os.path.getsize("short_writes"):
        session.read("jobs/job/@all/stack")
        read_count += 1
        time.sleep(0.003)
print("read_count:", read_count)'
expect_status 0
expect_equal "short writes ($output)" '' "$(< short_writes)"
