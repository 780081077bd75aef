#!/bin/bash
# 64 clients read `top` with k=10000 while one rank is stuck, so their reads are pending together. Each read may fail
# with ENOMEM, but the front end stays below 256 MiB. With trigger=0, k is 10.
# exclusive: yes
trigger=1
. "$CASE_COMMON"
cat > workload.json << 'END'
{"node_count": 16, "jobs": [{"name": "job", "rank_count": 20000, "placement": "block",
  "stacks": [{"ranks": "0-19999", "frames": ["main"]}], "delays": [{"ranks": "7", "delay_ms": 600000}]}]}
END
start_session --workload workload.json
front_end_pid=$(get_daemon_pid front_end)
options=filter=top:field=pid:k=$((trigger ? 10000 : 10)):fields=job,rank,node,pid,state,step_count
client_pids=()
for _ in {1..64}; do
  tgfs read "nodes/@all:$options/proc/@all/status" > /dev/null 2>&1 &
  client_pids+=($!)
done
wait "${client_pids[@]}" || true
expect_at_most 'peak memory of the front end in MiB' 256 "$(get_memory_mib "$front_end_pid" VmHWM)"
run_tgfs read "nodes/@all:$options/proc/@all/status"
expect_status 3
