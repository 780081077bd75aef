#!/bin/bash
# A session crashes with a stopped rank on n1, and its directory is moved aside. A new session on n2 starts at the old
# path. `tgfs down` in the moved directory resumes the rank. With trigger=0 the new session has another path.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
use_mock_ssh same_host
start_job 1 sleep 600
wait_until_idle
start_session --hosts n1 --network 127.0.0.0/8
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
kill -KILL "$(get_daemon_pid front_end)" "$(get_daemon_pid n1)"
mv "$TGFS_SESSION" moved
((trigger)) || export TGFS_SESSION=$PWD/other
start_session --hosts n2 --network 127.0.0.0/8
run_tgfs down --session moved
expect_equal "state of the rank after down with status $exit_status" S "$(get_settled_states "${rank_pids[0]}")"
run_tgfs status
expect_status 0
