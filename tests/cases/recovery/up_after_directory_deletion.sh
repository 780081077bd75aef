#!/bin/bash
# After `rm -r SESSION; tgfs up`, the old front end leaves the new session's socket alone.
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
start_session
old_pid=$(get_daemon_pid front_end)
rm -r "$TGFS_SESSION"
((trigger)) || wait_until test ! -e "/proc/$old_pid"
run_tgfs up
((exit_status == 0)) || { wait_until test ! -e "/proc/$old_pid"; start_session; }  # A refusal is acceptable.
wait_until test ! -e "/proc/$old_pid"
run_tgfs read jobs/job/@all/cmdline
expect_status 0
