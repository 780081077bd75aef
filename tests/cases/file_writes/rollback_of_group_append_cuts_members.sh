#!/bin/bash
# A program appends to a group of equal members, and removes its last byte with ftruncate at the file position minus 1. That works
# as on a local file, or fails. It never cuts the members to the kernel's nominal size of the group plus the appended bytes.
# With trigger=0 the program seeks to the end before it appends.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
seq 100000 | tee original hosts/sim0/log > hosts/sim1/log
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command python3 - $trigger << 'END'
import os, sys
descriptor = os.open("mnt/nodes/@all/files/data/log", os.O_WRONLY | os.O_APPEND)
if sys.argv[1] == "0":
    os.lseek(descriptor, 0, os.SEEK_END)
os.write(descriptor, b"1,2,3,")
os.ftruncate(descriptor, os.lseek(descriptor, 0, os.SEEK_CUR) - 1)
END
size=$(wc -c < original)
expect_equal 'remaining bytes of the earlier content' "$size" "$(head -c "$size" hosts/sim1/log | wc -c)"
