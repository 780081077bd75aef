#!/bin/bash
# A rank handles SIGTSTP, but blocks it during a time step. `signal TSTP` is `ok`, and `tgfs stacks --stop` follows within the
# step. The handler runs at the end of the step. With trigger=0 kill(1) sends the signal.
. "$CASE_COMMON"
trigger=1
compile_c program << 'END'
#include <fcntl.h>
#include <signal.h>
#include <unistd.h>
void handle_signal(int number) { creat("received", 0600); }
int main(void) {
  signal(SIGTSTP, handle_signal);
  sighold(SIGTSTP);
  creat("ready", 0600);
  while (access("end_of_step", F_OK)) usleep(10000);
  sigrelse(SIGTSTP);
  creat("unblocked", 0600);
  for (;;) pause();
}
END
start_job 1 ./program
wait_until test -e ready
start_session
if ((trigger)); then run_tgfs write jobs/job/@all/ctl 'signal TSTP'; else kill -TSTP "${rank_pids[0]}"; fi
expect_status 0
read_stacks --stop
expect_status 0
touch end_of_step
wait_until test -e unblocked
[[ -e received ]] || fail_case 'the handler of SIGTSTP has not run'
