#!/bin/bash
# `results/` keeps the latest several thousand reports, and `results/last` is the latest report of the reader's process
# session. A script's `stop` misses an exited rank. Another login session then writes four times to the ranks that a
# `where` selects in a job of 512,000 ranks, with the Python library. Those four reports evict all others, so the
# script's `results/last` is the other session's `complete` report, and its own `results/NUMBER` is gone. With trigger=0
# the other session writes to all ranks, whose set is short.
trigger=1
. "$CASE_COMMON"
cat > workload.json << 'END'
{"node_count": 16, "jobs": [
  {"name": "small", "rank_count": 16, "placement": "block", "stacks": [{"ranks": "others", "frames": ["main"]}]},
  {"name": "large", "rank_count": 512000, "placement": "block",
   "stacks": [{"ranks": "0-511999/2", "frames": ["main", "PMPI_Wait"]}, {"ranks": "others", "frames": ["main", "PMPI_Barrier"]}]}]}
END
start_session --workload workload.json
tgfs write jobs/small/@3/ctl kill
run_tgfs write jobs/small/@all:format=json/ctl stop
expect_status 3
operation=$(python3 -c 'import json, sys; print(json.JSONDecoder().raw_decode(sys.argv[1])[0]["operation"])' "$output")
selector=all
if ((trigger)); then selector=all:where=stack~PMPI_Wait; fi
setsid --wait python3 - "$selector" << 'END'
import sys, tgfs
with tgfs.Session() as session:
    for command in ("stop", "resume", "stop", "resume"):
        session.write(f"jobs/large/@{sys.argv[1]}/ctl", command, timeout="30s")
END
run_tgfs ls results
run_tgfs read results/last
output=$(head -c 300 <<< "$output")
expect_output '"status": "partial"'
expect_output "\"operation\": $operation,"
run_tgfs read "results/$operation"
expect_output '"status": "partial"'
