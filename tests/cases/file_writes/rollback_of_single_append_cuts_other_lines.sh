#!/bin/bash
# A program appends to a node's log and removes its last byte with ftruncate at the file position minus 1. As on a local file,
# that keeps the lines that the job appended between the open and the write. With trigger=0 the job appends them before the open.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim0
touch hosts/sim0/log
start_mounted_session --simulate 1 --export 'data=hosts/{node}:rw'
((trigger)) || seq 1000 >> hosts/sim0/log
exec 3>> mnt/nodes/sim0/files/data/log
((trigger == 0)) || seq 1000 >> hosts/sim0/log
run_command python3 -c 'import os; os.write(3, b"1,2,3,"); os.ftruncate(3, os.lseek(3, 0, os.SEEK_CUR) - 1)'
expect_equal "the job's line count" 1000 "$(wc -l < hosts/sim0/log)"
