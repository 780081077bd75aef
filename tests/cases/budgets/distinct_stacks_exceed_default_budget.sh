#!/bin/bash
# The default memory budget suffices for the tree of 512,000 short, distinct stacks.
. "$CASE_COMMON"
cat > workload.json << 'END'
{"node_count": 128, "jobs": [{"name": "job", "rank_count": 512000, "placement": "block",
  "stacks": [{"ranks": "0-511999", "frames": ["main", "tile_{rank}"]}]}]}
END
start_session --workload workload.json
run_command sh -c 'tgfs read jobs/job/@all:filter=tree:timeout=40s/stack > tree'
expect_status 0
expect_equal 'leaves of the tree' 512000 "$(grep -c tile_ tree)"
