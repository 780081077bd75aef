#!/bin/bash
# After `stat` of a deep directory on each of 40 nodes, the mount's inodes still leave the budget to reads.
# user: root
# timeout: 150
. "$CASE_COMMON"
trigger=1
directory=$(printf 'directory/%.0s' $(seq $((trigger ? 380 : 20))))
mkdir -p "export/$directory"
head -c 1M /dev/zero | tr '\0' x > export/data
start_mounted_session --simulate 40 --memory-budget 16 --export "data=$PWD/export"
for node in sim{0..39}; do stat "mnt/nodes/$node/files/data/$directory" > /dev/null 2>&1 || break; done
echo "last node: $node"
sleep 2
run_tgfs read nodes/sim0/files/data/data
expect_status 0
