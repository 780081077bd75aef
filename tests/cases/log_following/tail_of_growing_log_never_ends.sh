#!/bin/bash
# `tgfs tail -n 20000` without -f prints 20,000 lines, although the log grows while its output is blocked.
. "$CASE_COMMON"
trigger=1
mkdir logs
seq -f '%060.0f' 30000 > logs/app.log
start_session --simulate 1 --export logs=logs
line_count=$(tgfs tail -n 20000 logs/app.log | {
  read -r first_line
  if ((trigger)); then seq -f '%060.0f' 30001 130000 >> logs/app.log; fi
  echo "$first_line"
  cat
} | wc -l)
expect_equal 'printed line count' 20000 "$line_count"
