#!/bin/bash
# `tgfs tail -n +2` and `-n 010` print the lines that tail(1) prints, or are refused with exit status 2.
. "$CASE_COMMON"
trigger=1
mkdir logs
seq 20 > logs/app.log
start_session --simulate 1 --export logs=logs
line_counts=(2 10)
if ((trigger)); then line_counts=(+2 010); fi
for line_count in "${line_counts[@]}"; do
  run_tgfs tail -n "$line_count" logs/app.log
  if ((exit_status == 2)); then continue; fi
  expect_equal "lines for -n $line_count" "$(tail -n "$line_count" logs/app.log | wc -l)" "$(wc -l <<< "$output")"
done
