#!/bin/bash
# `tgfs down` in a copy of the session directory neither ends the running session nor resumes its rank.
. "$CASE_COMMON"
use_mock_ssh same_host
start_job 1 sleep 600
wait_until_idle
start_session --hosts n1 --network 127.0.0.0/8
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
cp -a session copy
run_tgfs down --session copy
run_tgfs status
expect_status 0
expect_equal 'state of the rank' T "$(get_states "${rank_pids[0]}")"
