#!/bin/bash
# A rank blocks SIGTSTP for a while. It gets `signal TSTP` during a lease, and stops when it unblocks the signal after the release.
# That counts as a `stop`, so `down` resumes it. With trigger=0 there is no lease.
trigger=1
. "$CASE_COMMON"
compile_c program << 'END'
#include <fcntl.h>
#include <signal.h>
#include <unistd.h>
int main(void) {
  setpgid(0, 0);
  sighold(SIGTSTP);
  creat("ready", 0600);
  while (access("finish", F_OK)) usleep(10000);
  sigrelse(SIGTSTP);
  creat("returned", 0600);
  for (;;) pause();
}
END
start_job 1 ./program
wait_until has_files 1 ready
start_session
((!trigger)) || run_tgfs write jobs/job/@all/ctl 'stop_for 1h'
run_tgfs write jobs/job/@all/ctl 'signal TSTP'
expect_status 0
((!trigger)) || run_tgfs write jobs/job/@all/ctl release
touch finish
wait_until has_states T "${rank_pids[0]}"
run_tgfs down
expect_status 0
poll_until 3 test -e returned || fail_case "state after down: $(get_states "${rank_pids[0]}")"
