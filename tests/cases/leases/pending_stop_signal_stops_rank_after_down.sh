#!/bin/bash
# A rank whose handler of SIGTSTP stops it is in vfork (state D). `signal TSTP` is `ok`, and `down` follows before the call
# returns. A `down` with status 0 leaves no stop of the session behind. With trigger=0 the call returns before `down`.
trigger=1
. "$CASE_COMMON"
compile_c program << 'END'
#include <fcntl.h>
#include <signal.h>
#include <unistd.h>
void handle_signal(int number) { raise(SIGSTOP); }
int main(void) {
  signal(SIGTSTP, handle_signal);
  if (!vfork()) { creat("ready", 0600); while (access("finish", F_OK)) usleep(10000); _exit(0); }
  creat("returned", 0600);
  for (;;) pause();
}
END
start_job 1 ./program
wait_until has_files 1 ready
start_session
run_tgfs write "nodes/login/proc/${rank_pids[0]}/ctl" 'signal TSTP'
expect_status 0
if ((!trigger)); then touch finish; wait_until has_states T "${rank_pids[0]}"; fi
run_tgfs down
touch finish
((exit_status != 0)) || poll_until 3 test -e returned || fail_case "state after down: $(get_states "${rank_pids[0]}")"
