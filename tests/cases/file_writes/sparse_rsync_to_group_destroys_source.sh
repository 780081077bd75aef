#!/bin/bash
# `rsync --inplace --sparse` from one node's file to the group keeps the source, as it does for a local file. Its receiver process
# truncates the members while its sender process has the source open. With trigger=0 the source's node is no member.
# user: root
# packages: rsync
# expected_failure: race
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
seq 1000000 | tee original > hosts/sim0/file
echo old > hosts/sim1/file
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
selector=@sim1
((trigger == 0)) || selector=@all
run_command rsync --inplace --sparse mnt/nodes/sim0/files/data/file mnt/nodes/$selector/files/data/file
run_command cmp original hosts/sim0/file
expect_status 0
