#!/bin/bash
# A pwrite at the size that fstat gave for a group overwrites no byte of a member, also if a seek has made fstat give the size
# of the smallest member. With trigger=0 there is no seek.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
seq 10 > hosts/sim0/log
seq 1000 | tee original > hosts/sim1/log
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command python3 - $((trigger ? 512 : 0)) << 'END'
import os, sys
descriptor = os.open("mnt/nodes/@all/files/data/log", os.O_WRONLY)
os.lseek(descriptor, int(sys.argv[1]), os.SEEK_SET)
os.pwrite(descriptor, b"trailer\n", os.fstat(descriptor).st_size)
END
run_command cmp -n "$(wc -c < original)" original hosts/sim1/log
expect_status 0
