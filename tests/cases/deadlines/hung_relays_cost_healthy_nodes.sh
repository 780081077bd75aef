#!/bin/bash
# All 84 relays of a tree of three levels hang, and all 256 node servers are healthy. A read with the default timeout
# of 5 s is complete. With trigger=0 the relays crash instead.
# exclusive: yes
trigger=1
. "$CASE_COMMON"
start_session --simulate 256 --fan-out 4 --ranks-per-node 2
mapfile -t relay_pids < <(tgfs topology --format json | python3 -c 'import json, sys
for daemon in json.load(sys.stdin):
    if daemon["role"] == "relay":
        print(daemon["pid"])')
if ((trigger)); then kill -STOP "${relay_pids[@]}"; else kill -KILL "${relay_pids[@]}"; fi
run_tgfs read jobs/sim/@all:filter=count/status
expect_status 0
