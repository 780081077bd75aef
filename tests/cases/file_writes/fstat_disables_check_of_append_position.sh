#!/bin/bash
# After an append to a group, ftruncate at the file position keeps the content or fails, also if an fstat came between
# them. With trigger=0 there is no fstat.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
echo start | tee hosts/sim{0,1}/log
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command python3 -c '
import os, sys
with open("mnt/nodes/@all/files/data/log", "a") as log:
    os.system("echo a long line of the job | tee -a hosts/sim*/log")
    log.write("client\n")
    log.flush()
    if sys.argv[1] == "1":
        os.fstat(log.fileno())
    log.truncate()' "$trigger"
expect_equal content $'start\na long line of the job\nclient' "$(cat hosts/sim0/log)"
