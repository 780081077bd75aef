#!/bin/bash
# A rank under strace gets a `stop`. Another program resumes it, and later stops it again, so `down` leaves it stopped.
# With trigger=0 the session resumes it.
# packages: strace
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
start_session
strace -o trace -p "${rank_pids[0]}" &
tracer_pid=$!
wait_until test -s trace
run_tgfs write jobs/job/@all/ctl stop
wait_until grep -q 'stopped by' trace
wait_until_idle
if ((trigger)); then kill -CONT "${rank_pids[0]}"; else tgfs write jobs/job/@all/ctl resume; fi
kill "$tracer_pid"
wait_until is_untraced "${rank_pids[0]}"
kill -STOP "${rank_pids[0]}"
wait_until has_states T "${rank_pids[0]}"
run_tgfs down
expect_equal 'state after down' T "$(get_states "${rank_pids[0]}")"
