#!/bin/bash
# Rank 0 is stuck, and its node server pauses for 0.7 s as a read starts. The node deducts the pause from its time
# budget, so the healthy ranks 1 and 2 are ok.
# exclusive: yes
. "$CASE_COMMON"
trigger=1
cat > workload.json << 'END'
{"node_count": 2, "jobs": [{"name": "job", "rank_count": 6, "placement": "block",
  "stacks": [{"ranks": "0-5", "frames": ["main"]}], "delays": [{"ranks": "0", "delay_ms": 60000}]}]}
END
start_session --workload workload.json
run_command python3 -c 'import os, signal, sys, threading, tgfs
node_pid = int(sys.argv[2])
with tgfs.Session() as session, session.open("jobs/job/@all/status") as group:
    if sys.argv[1] == "1":
        os.kill(node_pid, signal.SIGSTOP)
        threading.Timer(0.7, os.kill, (node_pid, signal.SIGCONT)).start()
    print(group.read())' $trigger "$(get_daemon_pid sim0)"
expect_output 'ok: 1-5'
