#!/bin/bash
# A crashed session is recovered in its moved directory, and stops a rank. Another session then starts and ends at the
# old path. The rank stays stopped and the first session stays complete. With trigger=0 that session has another path.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
use_mock_ssh same_host
start_job 1 sleep 600
wait_until_idle
options=(--hosts n1 --network 127.0.0.0/8)
start_session "${options[@]}"
kill -KILL "$(get_daemon_pid front_end)" "$(get_daemon_pid n1)"
other_path=$TGFS_SESSION
((trigger)) || other_path=$PWD/other
mv "$TGFS_SESSION" moved
export TGFS_SESSION=$PWD/moved
start_session "${options[@]}"
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
start_session --session "$other_path" "${options[@]}"
run_tgfs down --session "$other_path"
expect_equal 'state of the rank' T "$(get_states "${rank_pids[0]}")"
run_tgfs read jobs/job/@all/status
expect_status 0
# Nor does the first session's `down` end another session there.
start_session --session "$other_path" "${options[@]}"
run_tgfs down
expect_equal 'state of the rank after its own down' S "$(get_settled_states "${rank_pids[0]}")"
run_tgfs status --session "$other_path"
expect_status 0
