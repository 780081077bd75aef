#!/bin/bash
# A node has 128 ranks, and a hard limit of 1,024 descriptors. Whatever a `stop_for` achieves, a `resume` then continues
# every rank.
. "$CASE_COMMON"
trigger=1
start_job 128 sleep 600
wait_until_idle
ulimit -n $((trigger ? 1024 : 4096))
start_session
run_tgfs read jobs/job/@all/stack
run_tgfs write jobs/job/@all/ctl 'stop_for 1h'
run_tgfs write jobs/job/@all/ctl resume
expect_equal "stopped ranks after resume ($output)" 0 "$(get_states "${rank_pids[@]}" | tr -cd T | wc -c)"
