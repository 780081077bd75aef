#!/bin/bash
# A stuck member costs only itself, and a short pause of a node server costs nothing. Rank 0 is stuck, so its node holds
# the other ranks' replies until the deadline. A pause of 0.9 s just then loses them all, although they were read 4 s
# earlier.
. "$CASE_COMMON"
trigger=1

cat > workload.json << 'END'
{"node_count": 2, "jobs": [{"name": "job", "rank_count": 8, "placement": "block",
  "stacks": [{"ranks": "others", "frames": ["main"]}], "delays": [{"ranks": "0", "delay_ms": 60000}]}]}
END
start_session --workload workload.json
cat > client.py << 'END'
import os, signal, sys, threading, tgfs
node_pid, pause_time = int(sys.argv[1]), float(sys.argv[2])
with tgfs.Session() as session, session.open("jobs/job/@all/status", filter="count") as group:
    threading.Timer(pause_time, os.kill, (node_pid, signal.SIGSTOP)).start()
    threading.Timer(pause_time + 0.9, os.kill, (node_pid, signal.SIGCONT)).start()
    print("ok:", group.read().members.ok)
END
run_command python3 client.py "$(get_daemon_pid sim0)" $((trigger ? 4 : 2))
expect_output '^ok: 1-7$'
