#!/bin/bash
# One node has a file `logs` where the others have a directory. The mount reads `logs/app.log` of the others, as
# `tgfs read` does. With trigger=0 that node has no `logs`.
# user: root
# expected_failure: race
trigger=1
. "$CASE_COMMON"
mkdir -p hosts/sim0 hosts/sim{1..3}/logs
for node in sim{1..3}; do echo started > "hosts/$node/logs/app.log"; done
if ((trigger)); then touch hosts/sim0/logs; fi
start_mounted_session --simulate 4 --export 'data=hosts/{node}'
run_tgfs read nodes/@all/files/data/logs/app.log
expect_output '^3 members: sim\[1-3\]'
run_command cat mnt/nodes/@all/files/data/logs/app.log
check_known_issue expect_output '^3 members: sim\[1-3\]'
