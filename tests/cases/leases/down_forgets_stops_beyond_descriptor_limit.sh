#!/bin/bash
# A session has stopped 256 ranks, and its daemons crash. `tgfs up` runs in a shell whose hard `ulimit -n` is 256.
# `tgfs down` must still resume every rank in the stop record, also those that the new node server could not take over.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
start_job 256 sleep 600
wait_until_idle
start_session
run_tgfs write jobs/job/@all:timeout=20s/ctl stop
expect_status 0
kill -KILL "$(get_daemon_pid login)" "$(get_daemon_pid front_end)"
(
  ((!trigger)) || ulimit -n 256
  start_session
)
run_tgfs down
expect_status 0
count_stopped_ranks() { get_states "${rank_pids[@]}" | tr -cd T | wc -c; }
expect_equal 'stopped ranks after down' 0 "$(count_stopped_ranks)"
