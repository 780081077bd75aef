#!/bin/bash
# tgfs stops a rank, and another program resumes it. Two seconds later the node server is killed, and another program stops
# the rank. `down` leaves that stop in place. With trigger=0 the node server is not killed.
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
start_session
run_tgfs write jobs/job/@all/ctl stop
kill -CONT "${rank_pids[0]}"
sleep 2
if ((trigger)); then kill_daemon login; fi
kill -STOP "${rank_pids[0]}"
sleep 0.2
run_tgfs down
sleep 0.3
expect_equal 'state after down' T "$(get_states "${rank_pids[0]}")"
