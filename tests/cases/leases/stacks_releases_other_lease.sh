#!/bin/bash
# A client holds a rank with `stop_for 1h`. The node server is paused while `tgfs stacks --stop` sends its own
# `stop_for`, which fails, and has recovered when the tool sends `release`. The other client's lease continues.
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
wait_until_idle
start_session
run_tgfs mkdir groups/ranks
run_tgfs write groups/ranks/select jobs/job/@all
run_tgfs write jobs/job/@all/ctl 'stop_for 1h'
expect_status 0
node_pid=$(get_daemon_pid login)
((!trigger)) || pause_daemon login
(sleep 1; kill -CONT "$node_pid") &
run_tgfs stacks --group ranks --stop --samples 5 --interval 1s
sleep 1
expect_equal 'state of the rank within its lease of 1 h' T "$(get_states "${rank_pids[0]}")"
