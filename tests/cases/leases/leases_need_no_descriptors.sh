#!/bin/bash
# A node has 256 ranks, and its node server a hard limit of 1,024 descriptors. After a read, each way of stopping the ranks
# stops all of them, and its counterpart resumes all. With trigger=0 the limit is 4,096.
. "$CASE_COMMON"
trigger=1
compile_c program <<< 'int main(void) { for (;;) pause(); }'
start_job 256 ./program
wait_until_idle
ulimit -n $((trigger ? 1024 : 4096))
start_session
count_stopped_ranks() { get_states "${rank_pids[@]}" | tr -cd T | wc -c; }
for commands in stop,resume 'stop_for 1h,resume' 'stop_for 1h,release'; do
  for command in "${commands%,*}" "${commands#*,}"; do
    run_tgfs read jobs/job/@all:timeout=20s/stack
    expect_status 0
    run_tgfs write jobs/job/@all:timeout=20s/ctl "$command"
    expect_status 0
    [[ $command == stop* ]] && expected_count=256 || expected_count=0
    expect_equal "stopped ranks after $command" $expected_count "$(count_stopped_ranks)"
  done
done
for _ in 1 2; do run_tgfs stacks --stop --timeout 20s; expect_status 0; done
expect_equal 'stopped ranks after stacks --stop' 0 "$(count_stopped_ranks)"
