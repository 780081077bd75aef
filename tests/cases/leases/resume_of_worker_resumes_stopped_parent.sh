#!/bin/bash
# A rank has a worker process, and stops itself with raise(SIGSTOP) to wait for a debugger. A user then leases the
# worker and releases it. The rank, which no command has named, stays stopped.
# With trigger=0 the worker gets no lease.
. "$CASE_COMMON"
trigger=1
compile_c program << 'EOF'
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  if (fork() != 0) {
    raise(SIGSTOP);
    fclose(fopen("rank_has_continued", "w"));
  }
  for (;;) pause();
}
EOF
start_session
start_rank 0 1 ./program
wait_until has_states T "${rank_pids[0]}"
worker_pid=$(pgrep -P "${rank_pids[0]}")
if ((trigger)); then
  run_tgfs write "nodes/login/proc/$worker_pid/ctl" stop_for 200ms
  expect_status 0
fi
wait_until has_states S "$worker_pid"
sleep 1
expect_equal 'state of the rank' T "$(get_states "${rank_pids[0]}")"
