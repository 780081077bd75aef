#!/bin/bash
# A local session's front end crashes, and the session is recovered in its moved directory. Another session then starts
# and ends at the old path. The first session's rank stays stopped, and its node server stays up.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
start_job 1 sleep 600
start_session
tgfs write jobs/job/@all/ctl stop
front_end_pid=$(get_daemon_pid front_end)
kill -KILL "$front_end_pid"
wait_until test ! -e "/proc/$front_end_pid"
mv session moved
start_session --session moved
start_session
run_tgfs down
expect_equal 'state of the rank' T "$(get_states "${rank_pids[0]}")"
run_tgfs status --session moved
expect_status 0
