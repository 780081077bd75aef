#!/bin/bash
# A read of 56 MB with `timeout=1h` waits for a stuck rank, and its user interrupts it twice. The dead clients hold no
# memory, so a read of the other ranks is complete. With trigger=0 no rank is stuck.
trigger=1
. "$CASE_COMMON"
python3 - "$trigger" > workload.json << 'END'
import json, sys
job = {"name": "sim", "rank_count": 14000, "placement": [f"{node + 1}-13999/8" for node in range(8)] + ["0"],
       "stacks": [{"ranks": "0-13999", "frames": ["tile_{rank}"] + ["f" * 99] * 40}]}
if sys.argv[1] == "1":
    job["delays"] = [{"ranks": "0", "delay_ms": 86400000}]
print(json.dumps({"node_count": 9, "jobs": [job]}))
END
start_session --workload workload.json
get_counter() { tgfs status | awk -v name="$1:" '$1 == name {print $2}'; }
has_received() { (($(get_counter received_bytes) >= $1)); }
for offset in 0 1; do
  expected_bytes=$(($(get_counter received_bytes) + 55000000))
  tgfs read "jobs/sim/@all:timeout=1h:offset=$offset/stack" > /dev/null &
  wait_until has_received "$expected_bytes"
  kill "$!" 2> /dev/null || true
  wait "$!" || true
done
are_other_ranks_readable() { output=$(tgfs read jobs/sim/@1-13999/stack 2>&1 > /dev/null); }
poll_until 30 are_other_ranks_readable || fail_case "with $(get_counter pending_operations) pending operations: $output"
