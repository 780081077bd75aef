#!/bin/bash
# A rank has its own session, as under MPICH's launcher, so Linux discards the SIGTSTP of `signal TSTP`. Another program
# later stops the rank. `down` leaves that stop in place. With trigger=0 no `signal TSTP` is written.
. "$CASE_COMMON"
trigger=1
start_job 1 setsid sleep 600
start_session
if ((trigger)); then run_tgfs write jobs/job/@all/ctl 'signal TSTP'; fi
sleep 1.5
expect_equal 'state after SIGTSTP' S "$(get_states "${rank_pids[0]}")"
kill -STOP "${rank_pids[0]}"
wait_until has_states T "${rank_pids[0]}"
run_tgfs down
sleep 0.3
expect_equal 'state after down' T "$(get_states "${rank_pids[0]}")"
