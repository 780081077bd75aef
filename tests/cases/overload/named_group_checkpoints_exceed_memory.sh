#!/bin/bash
# With the defaults, every daemon stays below 256 MiB, and a call beyond the budget is refused. Each named group of a
# job of 512,000 scattered ranks puts a checkpoint of 2 MB into the front end's journal, which no budget counts. 200
# groups are all accepted, and the front end grows to about 500 MiB, beside the journal's copy in a memfd. With
# trigger=0 the ranks are placed in blocks.
# timeout: 180
trigger=1
. "$CASE_COMMON"
python3 - "$trigger" << 'END'
import json, random, sys
ranks = list(range(512000))
random.Random(1).shuffle(ranks)
placement = [",".join(map(str, sorted(ranks[node::128]))) for node in range(128)] if sys.argv[1] == "1" else "block"
job = {"name": "sim", "rank_count": len(ranks), "placement": placement,
       "stacks": [{"ranks": "others", "frames": ["main", "PMPI_Barrier"]}]}
json.dump({"node_count": 128, "jobs": [job]}, open("workload.json", "w"))
END
start_session --workload workload.json
front_end_pid=$(get_daemon_pid front_end)
for ((index = 0; index < 200; index++)); do
  tgfs mkdir "groups/group$index" || break
  tgfs write "groups/group$index/select" 'jobs/sim/@all:timeout=30s' > /dev/null || break
done
echo "accepted groups: $index"
expect_at_most 'memory of the front end in MiB' 256 "$(get_memory_mib "$front_end_pid" VmRSS)"
