#!/bin/bash
# A rank handles `signal TSTP` and goes on running. It gets a lease at once, and another program then sends SIGSTOP. The rank stays
# stopped after the `release`. With trigger=0 the handled signal is SIGUSR1.
. "$CASE_COMMON"
trigger=1
compile_c program << 'END'
#include <fcntl.h>
#include <signal.h>
void handle_signal(int number) { creat("received", 0600); }
int main(void) { signal(SIGTSTP, handle_signal); signal(SIGUSR1, handle_signal); creat("ready", 0600); for (;;) pause(); }
END
start_job 1 ./program
wait_until test -e ready
start_session
((trigger)) && signal_name=TSTP || signal_name=USR1
tgfs write jobs/job/@all/ctl "signal $signal_name"
wait_until test -e received
tgfs write jobs/job/@all/ctl 'stop_for 1h'
kill -STOP "${rank_pids[0]}"
tgfs write jobs/job/@all/ctl release
expect_equal 'state of the rank' T "$(get_states "${rank_pids[0]}")"
