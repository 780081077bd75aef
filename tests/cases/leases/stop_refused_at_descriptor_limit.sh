#!/bin/bash
# A node has 256 ranks, and its node server a hard limit of 1,024 descriptors. After a read, `stop` stops every rank, and
# `resume` leaves none stopped. With trigger=0 the limit is 4,096.
. "$CASE_COMMON"
trigger=1
compile_c program <<< 'int main(void) { for (;;) pause(); }'
start_job 256 ./program
wait_until_idle
ulimit -n $((trigger ? 1024 : 4096))
start_session
run_tgfs read jobs/job/@all/stack
expect_status 0
run_tgfs write jobs/job/@all/ctl stop
expect_at_most "running ranks after <$output>" 0 "$(get_states "${rank_pids[@]}" | tr -d T | wc -c)"
run_tgfs write jobs/job/@all/ctl resume
expect_status 0
expect_equal "stopped ranks after <$output>" 0 "$(get_states "${rank_pids[@]}" | tr -cd T | wc -c)"
