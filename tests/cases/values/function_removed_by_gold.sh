#!/bin/bash
# gold's --gc-sections has removed the unused functions of a source file, but kept its `main`. `variables` shows the
# locals of `main`, and none of a removed function. With trigger=0 the linker is the default one.
. "$CASE_COMMON"
trigger=1
linker=bfd
((!trigger)) || linker=gold
{
  echo 'int main(void) { volatile int step = 100; pause(); return step; }'
  for index in {1..600}; do echo "int unused_$index(int count) { volatile int size = count * $index; return size; }"; done
} | compile_c program -g -O2 -falign-functions=1 -fuse-ld=$linker -Wl,--gc-sections
start_job 1 ./program
wait_until_idle
start_session
run_tgfs read jobs/job/0/variables
reject_output '^unused_'
expect_output '^main.step: 100$'
