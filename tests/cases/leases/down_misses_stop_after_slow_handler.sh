#!/bin/bash
# A rank handles SIGTSTP: it saves its state for 1 s, and then stops itself. `down` resumes a rank that `signal TSTP` has
# stopped in that way. With trigger=0 the handler takes 0.1 s.
. "$CASE_COMMON"
trigger=1
compile_c program -DHANDLER_TIME_US=$((trigger ? 1000000 : 100000)) << 'END'
#include <signal.h>
#include <unistd.h>
void save_and_stop(int number) { usleep(HANDLER_TIME_US); raise(SIGSTOP); }
int main(void) { signal(SIGTSTP, save_and_stop); for (;;) pause(); }
END
start_job 1 ./program
start_session
run_tgfs write jobs/job/@all/ctl 'signal TSTP'
expect_status 0
wait_until has_states T "${rank_pids[0]}"
run_tgfs down
expect_status 0
poll_until 2 has_states S "${rank_pids[0]}" || fail_case "the rank is in state $(get_states "${rank_pids[0]}") after down"
