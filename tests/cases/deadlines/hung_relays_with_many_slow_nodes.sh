#!/bin/bash
# Each of 256 nodes has a stuck even rank and a healthy odd rank. The upper relays hang 4.35 s into a read of 5 s.
# The healthy ranks are ok. Without the trigger, the same relays hang, but only 100 nodes have a stuck rank.
# exclusive: yes
. "$CASE_COMMON"
trigger=1
node_count=256 fan_out=4 hung_relay_count=20
cat > workload.json << END
{"node_count": $node_count, "jobs": [{"name": "job", "rank_count": $((2 * node_count)), "placement": "block",
  "stacks": [{"ranks": "0-$((2 * node_count - 1))", "frames": ["main"]}],
  "delays": [{"ranks": "0-$((2 * (trigger ? node_count : 100) - 2))/2", "delay_ms": 60000}]}]}
END
start_session --workload workload.json --fan-out $fan_out
tgfs topology --format json > topology.json
run_command python3 -c 'import json, os, signal, sys, threading, tgfs
pids = {daemon["name"]: daemon["pid"] for daemon in json.load(open("topology.json"))}
def pause_relays():
    for index in range(int(sys.argv[1])):
        os.kill(pids[f"relay{index}"], signal.SIGSTOP)
with tgfs.Session() as session, session.open("jobs/job/@all/status", filter="count") as group:
    threading.Timer(4.35, pause_relays).start()
    result = group.read()
    print(len(set(range(1, result.member_count, 2)) - set(result.members.ok)))' $hung_relay_count
expect_status 0
expect_equal 'healthy ranks that are not ok' 0 "$output"
