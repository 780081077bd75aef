#!/bin/bash
# The front end crashes, and `tgfs up` starts a successor of the silent node server. The old one returns after the front end has
# admitted the successor, and before that one has read the reply. The stopped rank stays stopped. With trigger=0 the old node
# server stays silent.
# user: root
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
start_remote_host 0.3 1250000
use_mock_ssh same_host
TGFS_SSH_COMMAND="${on_host[*]} $TGFS_SSH_COMMAND"
start_job 1 sleep 600
start_session --hosts n1 --network 10.0.0.0/24
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
node_pid=$(get_daemon_pid n1)
front_end_pid=$(get_daemon_pid front_end)
kill -STOP "$node_pid"
kill -KILL "$front_end_pid"
wait_until test ! -e "/proc/$front_end_pid"
tgfs up --hosts n1 --network 10.0.0.0/24 &
up_pid=$!
find_successor() {
  successor_pid=$(tgfs topology 2> /dev/null | awk '$1 == "n1" {print $4}')
  [[ $successor_pid && $successor_pid != "$node_pid" ]]
}
wait_until find_successor
kill -STOP "$successor_pid"
if ((trigger)) && kill -CONT "$node_pid"; then poll_until 10 test ! -e "/proc/$node_pid" || true; fi
kill -CONT "$successor_pid"
wait "$up_pid" || true
expect_equal 'state of the rank after the recovery' T "$(get_states "${rank_pids[0]}")"
