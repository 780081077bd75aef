#!/bin/bash
# If the front end crashes during a write, `tgfs write` says that the outcome is unknown.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
cat > workload.json << 'END'
{"node_count": 2, "jobs": [{"name": "job", "rank_count": 2, "placement": "block",
  "stacks": [{"ranks": "0-1", "frames": ["main"]}], "delays": [{"ranks": "1", "delay_ms": 5000}]}]}
END
start_session --workload workload.json
front_end_pid=$(get_daemon_pid front_end)
is_first_rank_stopped() { tgfs read jobs/job/0/status | grep -q stopped; }
if ((trigger)); then (wait_until is_first_rank_stopped; kill -KILL "$front_end_pid") & fi
run_tgfs write jobs/job/@all:timeout=20s/ctl stop
expect_output '^complete|unknown'
