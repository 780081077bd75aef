#!/bin/bash
# The next session in the moved directory of a crashed one takes over its stopped rank, locally and through ssh.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
use_mock_ssh same_host
start_job 1 sleep 600
wait_until_idle
for node in login n1; do
  options=()
  [[ $node == login ]] || options=(--hosts "$node" --network 127.0.0.0/8)
  start_session "${options[@]}"
  run_tgfs write jobs/job/@all/ctl stop
  expect_status 0
  kill -KILL "$(get_daemon_pid front_end)" "$(get_daemon_pid "$node")"
  mv "$TGFS_SESSION" "moved_$node"
  export TGFS_SESSION=$PWD/moved_$node
  start_session "${options[@]}"
  expect_equal 'state of the rank after up' T "$(get_states "${rank_pids[0]}")"
  run_tgfs down
  expect_equal 'state of the rank after down' S "$(get_settled_states "${rank_pids[0]}")"
done
