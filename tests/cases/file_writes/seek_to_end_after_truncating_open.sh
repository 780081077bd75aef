#!/bin/bash
# A group is opened with O_TRUNC on the mount, and the job then appends to each member. A write after SEEK_END follows
# the job's line, as for a local file. With trigger=0 the files are emptied with ftruncate instead.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
for node in sim0 sim1; do echo old > hosts/$node/log; done
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command python3 -c 'import os, sys
descriptor = os.open("mnt/nodes/@all/files/data/log", os.O_WRONLY | (os.O_TRUNC if sys.argv[1] == "1" else 0))
if sys.argv[1] == "0":
    os.ftruncate(descriptor, 0)
for node in ("sim0", "sim1"):
    with open(f"hosts/{node}/log", "a") as log:
        log.write("job\n")
os.lseek(descriptor, 0, os.SEEK_END)
os.write(descriptor, b"tool\n")' "$trigger"
expect_status 0
expect_equal 'content of sim0' 'job tool' "$(xargs < hosts/sim0/log)"
