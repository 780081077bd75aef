#!/bin/bash
# `rm -r SESSION; tgfs up` starts a new session before the old front end has noticed the deletion. When the old one
# exits, it unlinks the path of its client socket, which is now the new session's. Every client then reports "no session
# is running", and `tgfs up` reports "a session is already running".
# expected_failure: strict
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
