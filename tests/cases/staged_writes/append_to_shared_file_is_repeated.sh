#!/bin/bash
# Two nodes share a directory. An append to the group must reach their one file once. With trigger=0 each node has its
# own directory.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
echo 'old content' | tee hosts/sim{0,1}/log > /dev/null
directory='hosts/{node}'
if ((trigger)); then directory=hosts/sim0; fi
start_mounted_session --simulate 2 --export "data=$directory:rw"
echo line >> mnt/nodes/@all/files/data/log
expect_equal 'appended lines' 1 "$(grep -c line hosts/sim0/log)"
