#!/bin/bash
# One script removes a tree while another removes a directory in it. Both use `rm -rf`, and must succeed, as they do locally.
# The second one's lock file appears in the directory that the first one has emptied. With trigger=0 they run in turn.
. "$CASE_COMMON"
trigger=1
mkdir shared
start_session --simulate 4 --ranks-per-node 1 --export "data=$PWD/shared:rw"
failure_count=0
for round in {1..200}; do
  mkdir -p shared/run/output
  touch shared/run/output/{1..20}
  tgfs rm -rf data/run/output > /dev/null &
  ((trigger)) || wait
  tgfs rm -rf data/run > /dev/null || failure_count=$((failure_count + 1))
  wait
done
expect_equal 'failed removals of 200' 0 $failure_count
