#!/bin/bash
# After a front-end crash, `tgfs up` with the same options replaces a silent node server. The new one takes over the
# stopped rank, which stays stopped until `down`.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
use_mock_ssh same_host
start_job 1 sleep 600
wait_until_idle
start_session --hosts n1 --network 127.0.0.0/8
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
node_pid=$(get_daemon_pid n1)
kill -KILL "$(get_daemon_pid front_end)"
if ((trigger)); then kill -STOP "$node_pid"; else kill -KILL "$node_pid"; fi
start_session --hosts n1 --network 127.0.0.0/8
sleep 1
expect_equal 'state of the rank after the recovery' T "$(get_states "${rank_pids[0]}")"
