#!/bin/bash
# What a plug-in writes to its standard error is in the daemon's log, once.
. "$CASE_COMMON"
trigger=1
compile_plugin total "if ($trigger) write(2, \"mapped a member\\n\", 16)" ''
start_session --simulate 1 --ranks-per-node 3 --plugin-directory plugins
for _ in 1 2; do
  run_tgfs read jobs/sim/@all:filter=total:timeout=30s/stack
  expect_status 0
done
expect_equal 'lines in the logs' $((6 * trigger)) "$(grep -rhx 'mapped a member' "$TGFS_SESSION" | wc -l)"
