#!/bin/bash
# The session directory is in a shared home directory, and the front end and a node server are dead. `tgfs down` on
# another login host resumes the rank, or keeps the state so that a `down` on the first login host does.
# user: root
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
((!trigger)) || hostname login2
run_tgfs down
hostname login
run_tgfs down
expect_equal 'state of the rank after down' S "$(get_settled_states "${rank_pids[0]}")"
