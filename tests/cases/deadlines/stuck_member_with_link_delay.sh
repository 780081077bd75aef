#!/bin/bash
# The round trip to the nodes takes 80 ms, and one rank is stuck. A write with timeout=1s is `ok` for the other ranks
# of its node.
# user: root
. "$CASE_COMMON"
trigger=1
delay_seconds=0.001
((!trigger)) || delay_seconds=0.04
bytes_per_second=125000000
start_remote_host "$delay_seconds" "$bytes_per_second"
cat > workload.json << 'END'
{"node_count": 32, "jobs": [{"name": "sim", "rank_count": 128, "placement": "block", "stacks": [{"ranks": "0-127", "frames": ["main"]}]},
  {"name": "stuck", "rank_count": 128, "placement": "block", "stacks": [{"ranks": "0-127", "frames": ["main"]}],
   "delays": [{"ranks": "0", "delay_ms": 1000000}]}]}
END
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
tgfsd --role front_end --listen 10.0.0.1:7000 --key-file key --detach
"${on_host[@]}" tgfsd --role simulation --workload workload.json --join 10.0.0.1:7000 --key-file key --detach
tgfs status --wait 10s > /dev/null
run_tgfs write jobs/stuck/@all:timeout=1s/ctl stop
expect_output '^partial: 127 of 128 members ok'
