#!/bin/bash
# A node has 128 ranks, and its node server a hard limit of 1,024 descriptors. `stacks --stop` is complete, also the second
# time. With trigger=0 the limit is 4,096.
. "$CASE_COMMON"
trigger=1
compile_c program <<< 'int main(void) { for (;;) pause(); }'
start_job 128 ./program
wait_until_idle
ulimit -n $((trigger ? 1024 : 4096))
start_session
for _ in 1 2; do
  read_stacks --stop
  expect_status 0
done
