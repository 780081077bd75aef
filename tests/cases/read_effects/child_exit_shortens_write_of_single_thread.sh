#!/bin/bash
# A rank with one thread computes, starts a short helper and makes a blocking write to a slow pipe. It has no signal handler,
# so no write returns a short count. That also holds while tgfs reads its variables, with perf events allowed.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 << 'END'
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>
char checkpoint[1 << 17];
int main(void) {
  static int needs_stop __attribute__((used)); // `variables` cannot take it from a sample.
  int pipe_descriptors[2];
  pipe(pipe_descriptors);
  if (fork() == 0) for (;; usleep(200)) read(pipe_descriptors[0], checkpoint, 32768);
  for (;; wait(0)) {
    for (volatile int step = 0; step < 3000000; step++);
    if (fork() == 0) _exit(0);
    const long byte_count = write(pipe_descriptors[1], checkpoint, sizeof checkpoint);
    if (byte_count != sizeof checkpoint) dprintf(1, "write returned %ld of %zu\n", byte_count, sizeof checkpoint);
  }
}
END
start_job 1 ./program > log
start_session
run_command python3 - "${rank_pids[0]}" $trigger << 'END'
import contextlib, os, sys, time, tgfs
session, deadline = tgfs.Session(), time.monotonic() + 15
while time.monotonic() < deadline and not os.path.getsize("log"):
    with contextlib.suppress(OSError):
        session.read_bytes(f"nodes/login/proc/{sys.argv[1]}/{'variables' if sys.argv[2] == '1' else 'status'}")
END
expect_status 0
expect_equal "short writes ($(head -1 log))" 0 "$(wc -l < log)"
