#!/bin/bash
# After all daemons were killed, `tgfs up` with the same options starts new ones. The rank stays stopped until `down`.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
use_mock_ssh same_host
start_job 1 sleep 600
wait_until_idle
start_session --hosts n1 --network 127.0.0.0/8
run_tgfs write jobs/job/@all/ctl stop
kill -KILL "$(get_daemon_pid n1)" "$(get_daemon_pid front_end)"
start_session --hosts n1 --network 127.0.0.0/8
expect_output '^recovered'
expect_equal 'state of the rank' T "$(get_states "${rank_pids[0]}")"
run_tgfs down
expect_status 0
poll_until 10 has_states S "${rank_pids[0]}" || fail_case 'the rank is still stopped'
