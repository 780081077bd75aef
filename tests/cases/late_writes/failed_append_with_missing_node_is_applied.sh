#!/bin/bash
# One node server is down, and a script appends to a group and retries once if that fails. A member must get the line at
# most once, so a failed append must have no effect, or be refused at its open. With trigger=0 no node is down.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
touch hosts/sim{0,1}/list
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
if ((trigger)); then kill_daemon sim1; fi
append='/bin/echo entry >> mnt/nodes/@all/files/data/list'
run_command bash -c "$append || $append"
expect_at_most "sim0's lines after exit status $exit_status" 1 "$(wc -l < hosts/sim0/list)"
