#!/bin/bash
# Session A confirms a `stop` while session B has a lease. A's node server crashes. The end of B's lease leaves the rank
# stopped, as a crash does without a second session.
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
wait_until_idle
start_session
TGFS_SESSION=$PWD/other start_session
((!trigger)) || TGFS_SESSION=$PWD/other run_tgfs write jobs/job/@all/ctl 'stop_for 2s'
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
kill_daemon login
sleep 3
expect_equal 'state of the rank after a confirmed stop' T "$(get_states "${rank_pids[0]}")"
