#!/bin/bash
# perf_event_open is allowed. Both ranks block all signals and have a 128 KiB stack frame. Rank 0 alternates 5 ms of
# computation with a blocking write of 1 MiB, and rank 1 only spins. No read of `stack` makes a write return a short
# count, and rank 1 still has its stack.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 -fno-inline -DBLOCKS_SIGNALS=$trigger << 'END'
#include <signal.h>
#include <stdio.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>
static char buffer[1 << 20];
long get_time_us(void) { struct timespec now; clock_gettime(CLOCK_MONOTONIC, &now); return now.tv_sec * 1000000 + now.tv_nsec / 1000; }
void compute_step(long duration_us) { for (long end_us = get_time_us() + duration_us; get_time_us() < end_us;); }
int main(int argument_count, char** arguments) {
  volatile char local_array[128 << 10];
  for (int index = 0; index < sizeof local_array; index++) local_array[index] = 1;
  sigset_t signals;
  sigfillset(&signals);
  if (BLOCKS_SIGNALS) sigprocmask(SIG_BLOCK, &signals, 0);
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
start_session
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
