#!/bin/bash
# `tgfs cp --gather` saves a large file of each node while the front end's memory budget is short. Each copy must be whole,
# or be named as failed. The front end repeats a read that lacks memory with a smaller size, and the tool takes that short
# read for the end of the file. With trigger=0 the budget has its default.
. "$CASE_COMMON"
trigger=1
head -c 30M /dev/urandom > original
for node in sim{0..7}; do mkdir -p "hosts/$node"; ln original "hosts/$node/checkpoint"; done
start_session --simulate 8 --ranks-per-node 1 --memory-budget $((trigger ? 32 : 176)) --export 'data=hosts/{node}'
for round in {1..5}; do
  run_tgfs cp --gather data/checkpoint backup
  expect_equal "sizes of the incomplete copies after exit status $exit_status" '' \
    "$(find backup -type f -size -31457280c -printf '%s ')"
done
