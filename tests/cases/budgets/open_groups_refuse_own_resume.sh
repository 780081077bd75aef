#!/bin/bash
# A job's 512,000 ranks are placed without a pattern, and stopped. A client opens groups of stacks until it is refused,
# or has eight. Its own `resume` still works, although it has four small files open too. With trigger=0 it uses a
# second session for the `resume`.
trigger=1
. "$CASE_COMMON"
python3 - > workload.json << 'END'
import json, random
ranks = list(range(512000))
random.Random(1).shuffle(ranks)
placement = [",".join(map(str, sorted(ranks[node::128]))) for node in range(128)]
stacks = [{"ranks": "0-511999", "frames": ["main"]}]
print(json.dumps({"node_count": 128, "jobs": [{"name": "job", "rank_count": 512000, "placement": placement, "stacks": stacks}]}))
END
start_session --workload workload.json
run_tgfs write jobs/job/@all:timeout=20s/ctl stop
expect_status 0
run_command python3 - "$trigger" << 'END'
import contextlib, sys, tgfs
session, groups = tgfs.Session(), []
files = [session.open_file(f"jobs/job/{rank}/status") for rank in range(4)]
# Equal groups would share their table of members.
with contextlib.suppress(OSError):
    while len(groups) < 8: groups.append(session.open(f"jobs/job/@{len(groups)}-511999/stack", timeout="20s"))
print("open groups:", len(groups), flush=True)
writer = session if sys.argv[1] == "1" else tgfs.Session()
try:
    writer.write("jobs/job/@all/ctl", "resume", timeout="20s")
except OSError as error:
    sys.exit(str(error))
END
expect_status 0
