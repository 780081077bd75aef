#!/bin/bash
# `cat MEMBER >> GROUP` appends a 2 MB log once while a script appends lines to it through the mount. Each line commits the
# bytes that wait, so `cat` reads its own output again and again. With trigger=0 the script appends to another file.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
seq 300000 | tee hosts/sim{0,1}/log > /dev/null
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
name=$( ((trigger)) && echo log || echo other)
while true; do echo line >> "mnt/nodes/sim0/files/data/$name"; done &
wait_until grep -qs line "hosts/sim0/$name"
timeout 2 cat mnt/nodes/sim0/files/data/log >> mnt/nodes/@all/files/data/log || true
expect_at_most 'size of the log of sim1' 5000000 "$(stat -c %s hosts/sim1/log)"
