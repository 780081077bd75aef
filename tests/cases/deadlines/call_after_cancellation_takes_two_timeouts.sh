#!/bin/bash
# A call was canceled on a paused front end, which continues 4.8 s into the next read. That read has a slow member and
# timeout=5s, so it returns within 7 s; two timeouts would give 9.1 s. With trigger=0 no call was canceled.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
echo '{"node_count": 1, "jobs": [{"name": "job", "rank_count": 2, "placement": "block", "stacks": [{"ranks": "0-1", "frames": ["main"]}],
  "delays": [{"ranks": "1", "delay_ms": 4300}]}]}' > workload.json
start_session --workload workload.json
run_command python3 - $trigger "$(get_daemon_pid front_end)" << 'END'
import contextlib, os, signal, sys, tgfs, threading, time
trigger, front_end_pid = map(int, sys.argv[1:])
session = tgfs.Session()
group = session.open("jobs/job/@all/stack", timeout="5s")
os.kill(front_end_pid, signal.SIGSTOP)
while ") T" not in open(f"/proc/{front_end_pid}/stat").read(): pass
with contextlib.suppress(OSError):
    if trigger: session.read("jobs/job/@all/status", timeout="1s")
threading.Timer(4.8, os.kill, (front_end_pid, signal.SIGCONT)).start()
start_time = time.monotonic()
with contextlib.suppress(OSError): group.read()
print(round((time.monotonic() - start_time) * 1000))
END
expect_status 0
expect_at_most 'duration of the read in ms' 8900 "$output"
