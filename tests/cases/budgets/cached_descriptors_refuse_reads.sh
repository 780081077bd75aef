#!/bin/bash
# A node has 400 ranks, and its node server a hard limit of 1,024 descriptors. Its caches give way, so each read has the
# whole stack of each rank. With trigger=0 the limit is 4,096.
. "$CASE_COMMON"
trigger=1
compile_c program <<< 'char* getenv(); int main(void) { creat(getenv("PMI_RANK"), 0600); for (;;) pause(); }'
start_job 400 ./program
wait_until has_files 400 '[0-9]*'
wait_until_idle
ulimit -n $((trigger ? 1024 : 4096))
start_session
for _ in 1 2; do
  run_tgfs read jobs/job/@all:timeout=30s/stack
  expect_status 0
  expect_output '^400 members'
done
