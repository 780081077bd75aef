#!/bin/bash
# A job's 64,000 ranks are placed without a pattern. A client opens groups of stacks until it is refused, or has 16. A thread
# with four small files open on the mount can still `resume` the job. With trigger=0 it has none open.
# user: root
. "$CASE_COMMON"
trigger=1
python3 - > workload.json << 'END'
import json, random
ranks = list(range(64000))
random.Random(1).shuffle(ranks)
placement = [",".join(map(str, sorted(ranks[node::16]))) for node in range(16)]
stacks = [{"ranks": "0-63999", "frames": ["main"]}]
print(json.dumps({"node_count": 16, "jobs": [{"name": "job", "rank_count": 64000, "placement": placement, "stacks": stacks}]}))
END
start_mounted_session --workload workload.json --memory-budget 24
run_command python3 - $((trigger ? 4 : 0)) << 'END'
import contextlib, os, sys, tgfs
files = [open(f"mnt/jobs/job/{rank}/status") for rank in range(int(sys.argv[1]))]
session, groups = tgfs.Session(), []
# Equal groups would share their table of members.
with contextlib.suppress(OSError):
    while len(groups) < 16: groups.append(session.open(f"jobs/job/@{len(groups)}-63999/stack", timeout="20s"))
print("open groups:", len(groups), flush=True)
os.write(os.open("mnt/jobs/job/@all:timeout=20s/ctl", os.O_WRONLY), b"resume")
END
expect_status 0
