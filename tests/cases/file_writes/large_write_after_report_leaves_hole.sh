#!/bin/bash
# A program writes a header to a group, reads the report, and writes 2 MB with one `write`. Each member then has the header
# followed by that data. With trigger=0 the data has 100 kB, so the kernel does not split the write.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command python3 - $((trigger ? 2000000 : 100000)) << 'END'
import os, sys
data = os.urandom(int(sys.argv[1]))
descriptor = os.open("mnt/nodes/@all/files/data/input", os.O_RDWR | os.O_CREAT | os.O_TRUNC)
os.write(descriptor, b"header\n")
os.read(descriptor, 4096)
assert os.write(descriptor, data) == len(data)
os.close(descriptor)
open("expected", "wb").write(b"header\n" + data)
END
expect_status 0
run_command cmp expected hosts/sim0/input
expect_status 0
