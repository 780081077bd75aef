#!/bin/bash
# One write of 3 MiB to a group on the mount, while one node has room for only 2 MiB. The call returns a short count and
# no error. Expected: the full count or EIO, never a short count.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0..1}
if ((trigger)); then mount -t tmpfs -o size=2M tmpfs hosts/sim1; fi
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command python3 -c 'import os
descriptor = os.open("mnt/nodes/@all/files/data/file", os.O_WRONLY | os.O_CREAT)
print("count:", os.write(descriptor, b"x" * (3 << 20)))'
expect_output '^(count: 3145728|OSError.*)$'
