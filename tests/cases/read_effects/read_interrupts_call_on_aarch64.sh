#!/bin/bash
# perf_event_open is refused. A rank without signal handlers alternates computation with a brief `sigtimedwait`. No read makes that
# fail with EINTR. The failure is expected only on aarch64. With trigger=0 perf events are allowed.
# expected_failure: race
. "$CASE_COMMON"
trigger=1
compile_c program -g << 'END'
#include <errno.h>
#include <signal.h>
#include <stdio.h>
int main(void) {
  for (sigset_t signals = {0};;) {
    for (volatile int index = 0; index < 5000000; index++);
    if (sigtimedwait(&signals, 0, &(struct timespec){0, 100000}) < 0 && errno == EINTR) dprintf(1, "%m\n");
  }
}
END
start_job 1 ./program > errors
if ((trigger)); then start_session_without_perf_events; else start_session; fi
poll_until 2 eval 'tgfs read jobs/job/@0:timeout=1s/registers &> /dev/null; test -s errors' || true
expect_equal 'failed calls' '' "$(< errors)"
