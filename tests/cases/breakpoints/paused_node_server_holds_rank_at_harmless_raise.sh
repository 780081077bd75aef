#!/bin/bash
# Under `watch --crash`, a healthy rank calls raise(SIGUSR1), which it handles, while the node server is paused. Only a
# crash is held, and a paused node server keeps no thread stopped, so the rank must go on.
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/watch_state.sh"
trigger=1
compile_c program -g << 'END'
#include <fcntl.h>
#include <signal.h>
#include <unistd.h>
void request_checkpoint(int signal_number) {}
int main(void) {
  signal(SIGUSR1, request_checkpoint);
  while (access("may_raise", F_OK)) usleep(10000);
  raise(SIGUSR1);
  creat("has_continued", 0644);
  for (;;) pause();
}
END
start_job 1 ./program
start_session
node_server_pid=$(get_daemon_pid login)
tgfs watch --crash job > watch.log 2>&1 &
wait_until has_breakpoints 1
if ((trigger)); then kill -STOP "$node_server_pid"; fi
touch may_raise
poll_until 15 test -e has_continued || fail_case "15 s after the raise, the rank has the state $(get_states "${rank_pids[0]}")"
