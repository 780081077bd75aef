#!/bin/bash
# fstat and SEEK_END on the mount give the size of the open file, also after its rotation.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
seq 100000 > export/log
start_mounted_session --simulate 1 --export "data=$PWD/export"
exec 3< mnt/nodes/sim0/files/data/log 4< mnt/nodes/sim0/files/data/log
mv export/log export/log.1
if ((trigger)); then seq -f 'new %.0f' 1000 > export/log; fi
sleep 0.1
last_line=$(tail -n 1 <&3)
size=$(python3 -c 'import os; print(os.fstat(0).st_size)' <&4)
expect_equal 'last line and size' "100000 $(stat -c %s export/log.1)" "$last_line $size"
cmp - export/log.1 <&4
