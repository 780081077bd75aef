#!/bin/bash
# A listing below `groups/NAME/@SET/` has only the files of the members in SET, and none of a node that joined after the
# selection. With trigger=0 only sim0 has a file.
trigger=1
. "$CASE_COMMON"
mkdir -p hosts/sim{0..2}
touch hosts/sim0/core.0
if ((trigger)); then touch hosts/sim1/core.1 hosts/sim2/core.2; fi
cat > workload.json << 'END'
{"node_count": 3, "initial_node_count": 2,
 "jobs": [{"name": "job", "rank_count": 3, "placement": "block", "stacks": [{"ranks": "0-2", "frames": ["main"]}]}]}
END
start_session --workload workload.json --export 'data=hosts/{node}'
run_tgfs mkdir groups/hosts
run_tgfs write groups/hosts/select nodes/@all/files/data
run_tgfs sim start sim2
run_tgfs ls groups/hosts/@all
expect_output '^core.0$'
reject_output '^core.2$'
run_tgfs ls groups/hosts/@sim0
expect_equal 'listing of member sim0' core.0 "$output"
