#!/bin/bash
# A read of an unknown file of each job's rank 1 does not report that the running rank is absent. With trigger=0 the rank
# is a selector.
. "$CASE_COMMON"
trigger=1
cat > workload.json << 'END'
{"node_count": 2, "jobs": [
  {"name": "ice", "rank_count": 4, "placement": "block", "stacks": [{"ranks": "0-3", "frames": ["main"]}]},
  {"name": "ocean", "rank_count": 4, "placement": "block", "stacks": [{"ranks": "0-3", "frames": ["main"]}]}]}
END
start_session --workload workload.json
rank=@1
((!trigger)) || rank=1
run_tgfs read "jobs/@all/$rank/stacks"
expect_output 'nothing matches'
reject_output ESRCH
