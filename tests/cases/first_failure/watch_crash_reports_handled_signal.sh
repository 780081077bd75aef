#!/bin/bash
# A healthy rank calls raise(SIGFPE) and handles it, as a self-test of its error handler, and later exits with 0. The
# signal is not fatal, so `watch --crash` must report no crash, and exit with 0 at the job's end.
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/watch_state.sh"
trigger=1
compile_c program -g -DSIGNAL="$( ((trigger)) && echo SIGFPE || echo SIGUSR1)" << 'END'
#include <signal.h>
#include <unistd.h>
void count_error(int signal_number) {}
int main(void) {
  sigaction(SIGNAL, &(struct sigaction){.sa_handler = count_error}, 0);
  while (access("may_raise", F_OK)) usleep(10000);
  raise(SIGNAL);
  sleep(2);
}
END
start_job 1 ./program
start_session
(wait_until has_breakpoints 1; touch may_raise) &
run_tgfs watch --crash job
wait "${rank_pids[0]}"
reject_output crashed
expect_status 0
