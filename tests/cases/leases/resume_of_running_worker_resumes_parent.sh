#!/bin/bash
# A rank has a worker process, and stops itself with raise(SIGSTOP) to wait for a debugger. A user writes `resume` to the
# worker, which was never stopped. The rank, which no command has named, stays stopped.
# With trigger=0 the worker gets no command.
. "$CASE_COMMON"
trigger=1
compile_c program << 'EOF'
#include <signal.h>
#include <unistd.h>
int main(void) {
  if (fork() != 0) raise(SIGSTOP);
  for (;;) pause();
}
EOF
start_session
start_rank 0 1 ./program
wait_until has_states T "${rank_pids[0]}"
if ((trigger)); then
  run_tgfs write "nodes/login/proc/$(pgrep -P "${rank_pids[0]}")/ctl" resume
  expect_status 0
fi
sleep 1
expect_equal 'state of the rank' T "$(get_states "${rank_pids[0]}")"
