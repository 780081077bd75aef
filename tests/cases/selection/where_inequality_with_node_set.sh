#!/bin/bash
# `where=node!=SET` is refused, or spares the nodes of that set, which is written as tgfs prints it. It never selects
# every process. With trigger=0 the operand is one node's name.
. "$CASE_COMMON"
trigger=1
operand=sim0
((!trigger)) || operand='sim[0-1]'
echo '{"node_count": 3, "jobs": [{"name": "job", "rank_count": 3, "placement": ["0", "1", "2"],
       "stacks": [{"ranks": "0-2", "frames": ["main"]}]}]}' > workload.json
start_session --workload workload.json
run_tgfs write "jobs/job/@all:where=node!=$operand/ctl" stop
run_tgfs read jobs/job/0/status
expect_output '^node: sim0$'
reject_output '^state: stopped'
