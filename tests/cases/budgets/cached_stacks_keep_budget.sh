#!/bin/bash
# A node server caches the stack of each sleeping rank. After reads of deep stacks, that cache gives its memory back to
# a read that fits in the budget.
. "$CASE_COMMON"
trigger=1
{ echo 'void call_0(void) { pause(); }'
  for index in {1..900}; do echo "void call_$index(void) { call_$((index - 1))(); }"; done
  echo 'int main(void) { call_900(); }'; } | compile_c solver
mkdir export
head -c 4M /dev/zero > export/data
start_job 96 ./solver
wait_until_idle
start_session --memory-budget 32 --export "data=$PWD/export"
if ((trigger)); then for rank in {0..95}; do tgfs read "jobs/job/$rank/stack" > /dev/null || break; done; echo "last rank: $rank"; fi
sleep 3
run_command bash -c 'set -o pipefail; tgfs read nodes/@all:format=json/files/data/data | cut -c1-600'
expect_status 0
