#!/bin/bash
# One of 512,000 ranks is stuck, so the read collects replies until shortly before its deadline. Rendering
# takes about 0.6 s for 512,000 distinct stacks. The call must return within its
# timeout, with a partial result or an error. With trigger=0 no rank is stuck.
# exclusive: yes
trigger=1
. "$CASE_COMMON"
cat > workload.json << END
{"node_count": 128, "jobs": [{"name": "job", "rank_count": 512000, "placement": "block",
  "stacks": [{"ranks": "0-511999", "frames": ["main", "tile_{rank}"]}],
  "delays": [{"ranks": "7", "delay_ms": $((trigger ? 600000 : 1))}]}]}
END
start_session --workload workload.json
cat > client.py << 'END'
import contextlib, time
import tgfs
with tgfs.Session() as session, session.open_file("jobs/job/@all:filter=tree:timeout=2s/stack") as file:
    start_time = time.monotonic()
    with contextlib.suppress(OSError):
        file.read_range(0, 100)
    print(round((time.monotonic() - start_time) * 1000))
END
run_command python3 client.py
expect_status 0
expect_at_most 'duration of the read in ms' 2100 "$output"
