#!/bin/bash
# A client writes a record to a group, reads the report, updates the header with pwrite and writes the next record. That
# record follows the first, or its write fails. With trigger=0 the pwrite comes last.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command python3 -c '
import os, sys
descriptor = os.open("mnt/nodes/@all/files/data/records", os.O_RDWR | os.O_CREAT)
os.write(descriptor, b"0 first ")
while os.read(descriptor, 4096):
    pass
if sys.argv[1] == "1":
    os.pwrite(descriptor, b"1", 0)
os.write(descriptor, b"second")
os.pwrite(descriptor, b"1", 0)' "$trigger"
run_command cat -v hosts/sim0/records
expect_output '^1 first (second)?$'
