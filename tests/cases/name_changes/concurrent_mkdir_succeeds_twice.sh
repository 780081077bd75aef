#!/bin/bash
# shellcheck disable=SC2015
# Two scripts run `tgfs mkdir` of one lock directory on one node at the same time. A member that already has the
# directory is `ok` unless all are so, so exactly one command may succeed. With trigger=0 they run one after the other.
. "$CASE_COMMON"
trigger=1
mkdir export
start_session --simulate 1 --export "data=$PWD/export:rw"
double_count=0
for round in {1..200}; do
  (tgfs mkdir "data/lock$round" 2> /dev/null && echo >> "owners$round" || true) &
  ((trigger)) || wait
  (tgfs mkdir "data/lock$round" 2> /dev/null && echo >> "owners$round" || true) &
  wait
  if has_lines 2 "owners$round"; then double_count=$((double_count + 1)); fi
done
expect_equal 'rounds of 200 in which both commands exited with 0' 0 $double_count
