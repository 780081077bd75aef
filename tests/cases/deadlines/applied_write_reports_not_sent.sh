#!/bin/bash
# Two threads share a session. One appends to a group, and the other starts a slow read during that write. A write that
# raises "it was not sent" must have no effect, so that its retry appends the line only once.
. "$CASE_COMMON"
trigger=1
cat > workload.json << 'END'
{"node_count": 2, "jobs": [{"name": "job", "rank_count": 2, "placement": "block",
  "stacks": [{"ranks": "0-1", "frames": ["main"]}], "delays": [{"ranks": "0", "delay_ms": 3000}]}]}
END
mkdir -p hosts/sim{0,1}
touch hosts/sim{0,1}/file
start_session --workload workload.json --export 'data=hosts/{node}:rw'
run_command python3 - "$(get_daemon_pid sim1)" "$trigger" << 'END'
import os, signal, sys, tgfs, threading
node_pid, trigger = map(int, sys.argv[1:])
session = tgfs.Session()
stacks = (session if trigger else tgfs.Session()).open("jobs/job/@all/stack")
files = session.open("nodes/@all/files/data/file", os.O_RDWR | os.O_APPEND, timeout="2s")
os.kill(node_pid, signal.SIGSTOP)  # The write takes 0.3 s, so the read starts during it.
threading.Timer(0.3, os.kill, [node_pid, signal.SIGCONT]).start()
threading.Timer(0.1, stacks.read).start()
try:
    files.write("line\n")
except TimeoutError as error:
    print(error)
    if "not sent" in str(error): files.write("line\n")
END
expect_status 0
expect_equal 'number of appended lines' 1 "$(wc -l < hosts/sim0/file)"
