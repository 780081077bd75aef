#!/bin/bash
# A rank that handles SIGTSTP is in vfork (state D). `signal TSTP` is `ok`, and `tgfs down` follows before the call returns. The
# handler runs afterwards. With trigger=0 the handled signal is SIGUSR1.
. "$CASE_COMMON"
trigger=1
compile_c program << 'END'
#include <fcntl.h>
#include <signal.h>
#include <unistd.h>
void handle_signal(int number) { creat("received", 0600); }
int main(void) {
  signal(SIGTSTP, handle_signal);
  signal(SIGUSR1, handle_signal);
  if (!vfork()) { while (access("finish", F_OK)) usleep(10000); _exit(0); }
  creat("returned", 0600);
  for (;;) pause();
}
END
start_job 1 ./program
wait_until has_states D "${rank_pids[0]}"
start_session
((trigger)) && signal_name=TSTP || signal_name=USR1
tgfs write "nodes/login/proc/${rank_pids[0]}/ctl" "signal $signal_name"
run_tgfs down
touch finish
wait_until test -e returned
[[ -e received ]] || fail_case 'the handler has not run'
