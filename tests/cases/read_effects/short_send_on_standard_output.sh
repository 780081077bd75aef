#!/bin/bash
# A seccomp filter refuses perf_event_open for the daemons. A rank alternates 5 ms of computation with a blocking `send` of
# 1 MiB to its standard output, which is a socket. No read of `stack` makes it return a short count.
# With trigger=0 the socket is another descriptor.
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
compile_c program -g -O1 -fno-inline -DUSES_STANDARD_OUTPUT=$trigger << 'END'
#include <stdio.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>
static char buffer[1 << 20];
long get_time_us(void) { struct timespec now; clock_gettime(CLOCK_MONOTONIC, &now); return now.tv_sec * 1000000 + now.tv_nsec / 1000; }
void compute_step(long duration_us) { for (long end_us = get_time_us() + duration_us; get_time_us() < end_us;); }
int main(void) {
  int sockets[2];
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
  if (fork() == 0) for (;;) read(sockets[1], buffer, sizeof buffer);
  const int descriptor = dup2(sockets[0], USES_STANDARD_OUTPUT ? 1 : 9);
  close(sockets[0]);
  close(sockets[1]);
  for (;;) {
    compute_step(5000);
    ssize_t byte_count = send(descriptor, buffer, sizeof buffer, 0);
    if (byte_count != sizeof buffer) dprintf(2, "send returned %zd of %zu\n", byte_count, sizeof buffer);
  }
}
END
start_job 1 ./program 2> short_sends
run_command ./refuse_perf_events tgfs up
expect_status 0
run_command python3 -c 'import os, time, tgfs
session, deadline = tgfs.Session(), time.monotonic() + 15
while time.monotonic() < deadline and not os.path.getsize("short_sends"):
    session.read("jobs/job/@all/stack")
    time.sleep(0.003)'
expect_status 0
expect_equal 'short sends' '' "$(< short_sends)"
