#!/bin/bash
# A job's 512,000 ranks are placed without a pattern, as by a rank file. Its listing fits in the default budget. With
# trigger=0 the placement is cyclic.
# exclusive: yes
trigger=1
. "$CASE_COMMON"
python3 - "$trigger" > workload.json << 'END'
import json, random, sys
ranks = list(range(512000))
if sys.argv[1] == "1":
    random.Random(1).shuffle(ranks)
placement = [",".join(map(str, sorted(ranks[node::128]))) for node in range(128)]
stacks = [{"ranks": "0-511999", "frames": ["main"]}]
print(json.dumps({"node_count": 128, "jobs": [{"name": "job", "rank_count": 512000, "placement": placement, "stacks": stacks}]}))
END
start_session --workload workload.json
expect_equal 'number of listed ranks' 512000 "$(tgfs ls jobs/job | wc -l)"
