#!/bin/bash
# perf_event_open is allowed. Four ranks alternate a sleep of 0.3 ms with a blocking write of 1 MiB. No read of
# `registers` makes a write return a short count, also if the rank wakes at the instant of the read.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 << 'END'
#include <stdio.h>
#include <sys/socket.h>
#include <unistd.h>
static char buffer[1 << 20];
int main(void) {
  int sockets[2];
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
  if (fork() == 0) { while (read(sockets[1], buffer, sizeof buffer) > 0); _exit(0); }
  for (int step = 0; step < 1000000; step++) {
    usleep(300);
    ssize_t byte_count = write(sockets[0], buffer, sizeof buffer);
    if (byte_count != sizeof buffer) dprintf(1, "step %d: write returned %zd of %zu\n", step, byte_count, sizeof buffer);
  }
}
END
start_job 4 ./program >> short_writes
start_session
if ((trigger)); then file_name=registers; else file_name=status; fi
run_command python3 -c 'import os, sys, time, tgfs
deadline, read_count = time.monotonic() + 25, 0
with tgfs.Session() as session, session.open(f"jobs/job/@all/{sys.argv[1]}") as group:
    while time.monotonic() < deadline and not os.path.getsize("short_writes"):
        group.read()
        read_count += 1
print("read_count:", read_count)' $file_name
expect_status 0
expect_equal "short writes ($output)" '' "$(< short_writes)"
run_tgfs read jobs/job/@0:timeout=20s/registers
expect_output '(rip|pc): 0x'
