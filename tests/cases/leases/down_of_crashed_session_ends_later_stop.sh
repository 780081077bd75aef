#!/bin/bash
# A session stops a rank, and its node server is killed. A second session confirms a `stop` of its own. The rank stays
# stopped after the first session's `down`. With trigger=0 the node server is not killed.
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
TGFS_SESSION=$PWD/first start_session
TGFS_SESSION=$PWD/first run_tgfs write jobs/job/@all/ctl stop
if ((trigger)); then TGFS_SESSION=$PWD/first kill_daemon login; fi
start_session
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
TGFS_SESSION=$PWD/first run_tgfs down
sleep 0.3
expect_equal 'state after the first down' T "$(get_states "${rank_pids[0]}")"
