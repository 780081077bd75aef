#!/bin/bash
# Named groups and descriptors of one job share a table of names, also in the journal. Each keeps its own members through
# replacements of the front end and the removal of the others, and the successor stays within its memory.
# timeout: 180
. "$CASE_COMMON"

python3 - << 'END'
import json, random
ranks = list(range(512000))
random.Random(1).shuffle(ranks)
placement = [",".join(map(str, sorted(ranks[node::16]))) for node in range(16)]
job = {"name": "sim", "rank_count": len(ranks), "placement": placement,
       "stacks": [{"ranks": "others", "frames": ["main", "PMPI_Barrier"]}]}
json.dump({"node_count": 16, "jobs": [job]}, open("workload.json", "w"))
END
start_session --workload workload.json
for group in first:all second:all third:0-9999; do
  tgfs mkdir "groups/${group%:*}"
  tgfs write "groups/${group%:*}/select" "jobs/sim/@${group#*:}:timeout=60s"
done
tgfs rmdir groups/first
cat > client.py << 'END'
import os, sys, tgfs
with tgfs.Session() as session:
    groups = [session.open("groups/second/@all:filter=count:timeout=60s/status") for _ in range(12)]
    os.kill(int(sys.argv[1]), 9)
    print(sum(str(group.read()).startswith("complete: 512000 ") for group in groups), "complete")
END
for _ in 1 2; do
  run_command python3 client.py "$(get_daemon_pid front_end)"
  expect_output '^12 complete'
done
run_tgfs read groups/third/members
expect_output '^0-9999$'
expect_at_most 'peak memory in MiB' 256 "$(get_memory_mib "$(get_daemon_pid front_end)" VmHWM)"
