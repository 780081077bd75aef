#!/bin/bash
# Perf events are refused. A rank without signal handlers computes and calls `tcdrain` on a pseudoterminal. No read of
# `stack` makes the call fail with EINTR. With trigger=0 perf events are allowed.
. "$CASE_COMMON"
trigger=1
compile_c program -g << 'END'
#include <pty.h>
#include <stdio.h>
int main(void) {
  int controller, terminal;
  if (openpty(&controller, &terminal, 0, 0, 0)) return 1;
  for (;;) {
    for (volatile int count = 0; count < 20000; count++);
    if (tcdrain(terminal)) dprintf(1, "tcdrain: %m\n");
  }
}
END
start_rank 0 1 ./program > errors
if ((trigger)); then start_session_without_perf_events; else run_tgfs up; fi
expect_status 0
run_command python3 -c 'import os, time, tgfs
deadline = time.monotonic() + 3
with tgfs.Session() as session:
    while time.monotonic() < deadline and not os.path.getsize("errors"):
        session.read("jobs/job/@all/stack", timeout="1s")'
expect_status 0
expect_equal 'failed calls' '' "$(< errors)"
