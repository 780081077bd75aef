#!/bin/bash
# Two threads share a session, and each reads a slow rank with timeout=2s. Both return by their deadline. The case allows 500
# ms more for scheduling. With trigger=0 each has its own session.
. "$CASE_COMMON"
trigger=1
echo '{"node_count": 1, "jobs": [{"name": "job", "rank_count": 2, "placement": "block", "stacks": [{"ranks": "0-1", "frames": ["main"]}],
  "delays": [{"ranks": "0-1", "delay_ms": 1500}]}]}' > workload.json
start_session --workload workload.json
run_command python3 - $trigger << 'END'
import concurrent.futures, sys, tgfs, time
sessions = [tgfs.Session()] * 2 if int(sys.argv[1]) else [tgfs.Session(), tgfs.Session()]
groups = [session.open(f"jobs/job/@{rank}/stack", timeout="2s") for rank, session in enumerate(sessions)]
start_time = time.monotonic()
with concurrent.futures.ThreadPoolExecutor() as executor:
    for group in groups: executor.submit(group.read)
print(round((time.monotonic() - start_time) * 1000))
END
expect_status 0
expect_at_most 'duration in ms of two concurrent reads with timeout=2s' 2500 "$output"
