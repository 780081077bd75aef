#!/bin/bash
# A client closes a file of a named group that it opened with O_TRUNC, which waits behind a slow read of that group. The
# client is killed, and a later write is `complete`. The dead client's close does not empty the file afterward.
. "$CASE_COMMON"
trigger=1
cat > workload.json << 'END'
{"node_count": 2, "jobs": [{"name": "job", "rank_count": 2, "placement": "block",
  "stacks": [{"ranks": "0-1", "frames": ["main"]}], "delays": [{"ranks": "0", "delay_ms": 3000}]}]}
END
mkdir -p hosts/sim{0,1}
echo old | tee hosts/sim{0,1}/file > /dev/null
start_session --workload workload.json --export 'data=hosts/{node}:rw'
run_tgfs mkdir groups/hosts
run_tgfs write groups/hosts/select nodes/@all
tgfs read groups/hosts/@sim0/jobs/job/0/stack &
sleep 0.3
# Without the trigger, the client waits in a write instead of the close.
run_command timeout --signal=KILL 1 python3 - "$trigger" << 'END'
import os, sys, tgfs
with tgfs.Session() as session, session.open("groups/hosts/@all/files/data/file", os.O_RDWR | os.O_TRUNC) as group:
    if sys.argv[1] == "0": group.write("")
END
expect_status 137
run_tgfs write nodes/@all/files/data/file later
expect_output '^complete: 2 '
wait $!
sleep 0.5
expect_equal 'content after the complete write' later "$(cat hosts/sim0/file)"
