#!/bin/bash
# A program appends to equal members, calls fstat, and removes its last byte with ftruncate at the file position minus 1. That works
# or fails, but never cuts the earlier content. With trigger=0 there is no fstat.
# user: root
# expected_failure: race
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
seq 100000 | tee original hosts/sim0/log > hosts/sim1/log
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command python3 - $trigger << 'END'
import os, sys
descriptor = os.open("mnt/nodes/@all/files/data/log", os.O_WRONLY | os.O_APPEND)
os.write(descriptor, b"1,2,3,")
if sys.argv[1] == "1":
    os.fstat(descriptor)
os.ftruncate(descriptor, os.lseek(descriptor, 0, os.SEEK_CUR) - 1)
END
size=$(wc -c < original)
expect_equal 'remaining bytes of the earlier content' "$size" "$(head -c "$size" hosts/sim1/log | wc -c)"
