#!/bin/bash
# A rank handles `signal TSTP` and goes on running. Another program later stops it, and `down` leaves that stop in place.
. "$CASE_COMMON"
trigger=1
compile_c program << 'END'
#include <signal.h>
void write_checkpoint(int signal_number) {}
int main(void) { signal(SIGTSTP, write_checkpoint); signal(SIGUSR1, write_checkpoint); for (;;); }
END
start_job 1 ./program
start_session
signal_name=USR1
if ((trigger)); then signal_name=TSTP; fi
run_tgfs write jobs/job/@all/ctl signal $signal_name
expect_status 0
sleep 1
has_states R "${rank_pids[0]}"
kill -STOP "${rank_pids[0]}"
wait_until has_states T "${rank_pids[0]}"
run_tgfs down
expect_equal 'state of the rank' T "$(get_states "${rank_pids[0]}")"
