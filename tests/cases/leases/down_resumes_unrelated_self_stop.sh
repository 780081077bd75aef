#!/bin/bash
# The session sends SIGTSTP to a rank whose handler only saves a checkpoint and returns. Later the rank meets an error and
# stops itself to wait for a debugger. `tgfs down` leaves it stopped. With trigger=0 the shell sends the SIGTSTP.
. "$CASE_COMMON"
trigger=1
compile_c program << 'END'
#include <fcntl.h>
#include <signal.h>
#include <unistd.h>
void save_checkpoint(int number) { close(creat("checkpoint", 0644)); }
int main(void) {
  signal(SIGTSTP, save_checkpoint);
  close(creat("ready", 0644));
  while (access("checkpoint", F_OK)) usleep(10000);
  sleep(3);
  raise(SIGSTOP);
  for (;;) pause();
}
END
start_job 1 ./program
wait_until has_files 1 ready
start_session
if ((trigger)); then run_tgfs write jobs/job/@all/ctl signal TSTP; else kill -TSTP "${rank_pids[0]}"; fi
expect_status 0
wait_until has_states T "${rank_pids[0]}"
run_tgfs down
expect_equal 'state after down' T "$(get_states "${rank_pids[0]}")"
