#!/bin/bash
# perf_event_open is refused. A rank alternates computation with serving one client: accept, a blocking send of 1 MiB, close.
# No read of `stack` makes a send return a short count. With trigger=0 perf events are allowed.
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
#include <sys/un.h>
#include <time.h>
#include <unistd.h>
static char buffer[1 << 20];
long get_time_us(void) { struct timespec now; clock_gettime(CLOCK_MONOTONIC, &now); return now.tv_sec * 1000000 + now.tv_nsec / 1000; }
void compute_step(long duration_us) { for (long end_us = get_time_us() + duration_us; get_time_us() < end_us;); }
int main(void) {
  struct sockaddr_un address = {AF_UNIX, "server"};
  int listener = socket(AF_UNIX, SOCK_STREAM, 0);
  bind(listener, (void*)&address, sizeof address);
  listen(listener, 8);
  if (fork() == 0) for (;;) {
    int client = socket(AF_UNIX, SOCK_STREAM, 0);
    connect(client, (void*)&address, sizeof address);
    while (read(client, buffer, sizeof buffer) > 0);
    close(client);
  }
  for (int step = 0;; step++) {
    compute_step(5000);
    int connection = accept(listener, 0, 0);
    ssize_t byte_count = send(connection, buffer, sizeof buffer, 0);
    if (byte_count != sizeof buffer) dprintf(1, "step %d: send returned %zd of %zu\n", step, byte_count, sizeof buffer);
    close(connection);
  }
}
END
start_job 1 ./program > short_sends
if ((trigger)); then run_command ./refuse_perf_events tgfs up; else run_tgfs up; fi
expect_status 0
run_command python3 -c 'import os, time, tgfs
deadline, read_count = time.monotonic() + 8, 0
with tgfs.Session() as session:
    while time.monotonic() < deadline and not os.path.getsize("short_sends"):
        session.read("jobs/job/@all/stack")
        read_count += 1
        time.sleep(0.003)
print("read_count:", read_count)'
expect_status 0
expect_equal "short sends ($output)" '' "$(< short_sends)"
