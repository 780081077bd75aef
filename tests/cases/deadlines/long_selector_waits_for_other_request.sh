#!/bin/bash
# Open results hold half of the front end's budget, and one open with a selector of 90 KB waits for a stuck rank.
# Another client's `resume` of 16,000 scattered ranks does not wait for it. With trigger=0 the results are closed first.
trigger=1
. "$CASE_COMMON"
mkdir data
python3 -c 'print(("x" * 99 + "\n") * 450000, end="")' > data/log
cat > workload.json << 'END'
{"node_count": 8, "jobs": [{"name": "job", "rank_count": 32000, "placement": "block",
  "stacks": [{"ranks": "0-31999", "frames": ["main"]}], "delays": [{"ranks": "0", "delay_ms": 600000}]}]}
END
start_session --workload workload.json --export data=data
cat > client.py << 'END'
import os, sys, threading, time
import tgfs
holder = tgfs.Session()
files = [holder.open_file("nodes/@sim0/files/data/log") for _ in range(2)]
for file in files:
    file.read_range(0, 100)
    if sys.argv[1] == "0":
        file.close()
even_ranks, odd_ranks = (",".join(map(str, range(first, 32000, 2))) for first in (0, 1))
options = {"where": "stack~main", "timeout": "30s"}
threading.Thread(target=tgfs.Session().read, args=[f"jobs/job/@{even_ranks}/stack"], kwargs=options).start()
time.sleep(0.5)
try:
    print(tgfs.Session().write(f"jobs/job/@{odd_ranks}/ctl", "resume"), flush=True)
except OSError as error:
    print(error, flush=True)
os._exit(0)
END
run_command python3 client.py "$trigger"
expect_output '^complete: 16000 members'
