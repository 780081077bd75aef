#!/bin/bash
# `tgfs sim start` of the nodes beyond `initial_node_count` also starts their relays, so no daemon exceeds --fan-out.
. "$CASE_COMMON"
trigger=1
cat > workload.json << END
{"node_count": 16, "initial_node_count": $((trigger ? 4 : 16)), "jobs": [{"name": "job", "rank_count": 16,
  "placement": "block", "stacks": [{"ranks": "0-15", "frames": ["main"]}]}]}
END
start_session --workload workload.json --fan-out 4
tgfs sim start 'sim[4-15]'
sleep 2
run_tgfs topology
expect_at_most 'children of one daemon' 4 "$(awk '++counts[$5] > max {max = counts[$5]} END {print max}' <<< "$output")"
