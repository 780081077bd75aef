#!/bin/bash
# A client reads a named group with `timeout=10m`, waits for a stuck rank, and is killed. A `resume` of healthy ranks
# through the group must not wait for that read. With trigger=0 the read goes through `jobs/`.
trigger=1
. "$CASE_COMMON"
cat > workload.json << 'END'
{"node_count": 2, "jobs": [{"name": "job", "rank_count": 4, "placement": "block",
  "stacks": [{"ranks": "0-3", "frames": ["main"]}], "delays": [{"ranks": "0", "delay_ms": 3600000}]}]}
END
start_session --workload workload.json
run_tgfs mkdir groups/hang
run_tgfs write groups/hang/select jobs/job/@all
root=jobs/job
if ((trigger)); then root=groups/hang; fi
run_command timeout --signal=KILL 1 tgfs read "$root/@all:timeout=10m/stack"
run_tgfs write groups/hang/@2-3/ctl resume
expect_status 0
