#!/bin/bash
# One of 512,000 ranks with distinct stacks answers after 4.1 s. `concat` renders in about 0.2 s, so the read is complete within
# the default timeout of 5 s. With trigger=0 the rank answers after 3 s.
# exclusive: yes
. "$CASE_COMMON"
trigger=1
cat > workload.json << END
{"node_count": 128, "jobs": [{"name": "job", "rank_count": 512000, "placement": "block",
  "stacks": [{"ranks": "0-511999", "frames": ["main", "tile_{rank}"]}],
  "delays": [{"ranks": "7", "delay_ms": $((trigger ? 4100 : 3000))}]}]}
END
start_session --workload workload.json
tgfs read jobs/job/@all:filter=concat/stack > result || true
run_command head -1 result
expect_output '^complete'
