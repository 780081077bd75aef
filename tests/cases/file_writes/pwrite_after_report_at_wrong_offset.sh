#!/bin/bash
# A pwrite goes to its offset, also where a pread of the report ended.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
for node in sim{0,1}; do printf '%01000d' 0 > hosts/$node/records; done
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command python3 - "$trigger" << 'END'
import os, sys
descriptor = os.open("mnt/nodes/@all/files/data/records", os.O_RDWR)
os.pwrite(descriptor, b"AAAA", 0)
report = os.pread(descriptor, 65536, 4)
offset = 4 + len(report) + (sys.argv[1] == "0")
os.pwrite(descriptor, b"BBBB", offset)
actual_offset = open("hosts/sim1/records", "rb").read().find(b"BBBB")
assert actual_offset == offset, f"expected offset {offset}, got {actual_offset}"
END
expect_status 0
