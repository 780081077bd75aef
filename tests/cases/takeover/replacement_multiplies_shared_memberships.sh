#!/bin/bash
# Named groups survive a replacement of the front end, the front end stays below 256 MiB, and `resume` always works. Six
# named groups of one job of 512,000 scattered ranks share one table of names, and use less than half of the budget. The
# successor restores a table for each group, exceeds its budget, and then refuses every connection with ENOMEM, so no
# client can resume the job or remove a group. Further replacements restore the same state. With trigger=0 there are two
# groups.
trigger=1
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
group_count=2
if ((trigger)); then group_count=6; fi
for ((index = 0; index < group_count; index++)); do
  tgfs mkdir "groups/group$index"
  tgfs write "groups/group$index/select" 'jobs/sim/@all:timeout=30s'
done
run_tgfs write groups/group0/@all:timeout=30s/ctl stop
expect_status 0
front_end_pid=$(get_daemon_pid front_end)
echo "memory before the crash: $(get_memory_mib "$front_end_pid" VmRSS) MiB"
kill -KILL "$front_end_pid"
try_resume() { run_tgfs write jobs/sim/@all:timeout=30s/ctl resume; ((exit_status == 0)) || { sleep 2; false; }; }
poll_until 15 try_resume || fail_case "resume fails 15 s after the replacement of the front end: $output"
run_tgfs read groups/group1/@all:filter=count:timeout=30s/status
expect_output '^complete: 512000 '
expect_at_most 'memory in MiB' 256 "$(get_memory_mib "$(get_daemon_pid front_end)" VmRSS)"
