#!/bin/bash
# Another host takes over the subtree of one that is silent after its greeting.
. "$CASE_COMMON"
trigger=1
use_mock_ssh
# No data reaches n1. With the trigger, its greeting has already left.
if ((trigger)); then fault='exec < <(sleep 60)'; else fault='exec sleep 60'; fi
sed -i "3i [[ \$1 != n1 ]] || $fault" mock_ssh
run_tgfs up --hosts 'n[1-16]' --fan-out 4 --network 127.0.0.0/8 --timeout 10s
expect_status 3
echo "contacted: $(list_contacted_hosts)"
expect_output ': 15 of 16 nodes up'
