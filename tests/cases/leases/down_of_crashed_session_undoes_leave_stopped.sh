#!/bin/bash
# A session stops a rank and crashes. A second session stops it too, and ends with `down --leave-stopped`. The rank stays
# stopped after the first session's `down`. With trigger=0 the first session does not crash.
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
for name in first second; do
  export TGFS_SESSION=$PWD/$name
  start_session
  run_tgfs write jobs/job/@all/ctl stop
  expect_status 0
done
((!trigger)) || TGFS_SESSION=$PWD/first kill_daemon login
run_tgfs down --leave-stopped
TGFS_SESSION=$PWD/first run_tgfs down
expect_equal 'state after both downs' T "$(get_states "${rank_pids[0]}")"
