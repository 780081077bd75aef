#!/bin/bash
# Two sessions have each stopped a rank, and the host's node servers are killed. The rank stays stopped after the first
# session's `down`, since the second still holds it. With trigger=0 the second node server is not killed.
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
for name in first second; do
  export TGFS_SESSION=$PWD/$name
  start_session
  run_tgfs write jobs/job/@all/ctl stop
  expect_status 0
done
TGFS_SESSION=$PWD/first kill_daemon login
if ((trigger)); then kill_daemon login; fi
TGFS_SESSION=$PWD/first run_tgfs down
sleep 0.3
expect_equal 'state after the first down' T "$(get_states "${rank_pids[0]}")"
run_tgfs down
wait_until has_states S "${rank_pids[0]}"
