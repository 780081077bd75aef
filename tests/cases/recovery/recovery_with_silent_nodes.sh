#!/bin/bash
# A `tgfs up` that hears from no node server after a front-end crash keeps the session, so `tgfs down` resumes its
# rank.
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
((!trigger)) || kill -STOP "$node_pid"  # A short network outage has the same effect.
run_tgfs up
kill -CONT "$node_pid"
((exit_status != 1)) || run_tgfs up
sleep 5
run_tgfs read nodes/@all/system/version
run_tgfs down
((exit_status == 0)) || { expect_output n1; exit 0; }
poll_until 5 has_states S "${rank_pids[0]}" ||
  fail_case "down exited with status 0, but the states of the rank and its node server are $(get_states "${rank_pids[0]}" "$node_pid")"
