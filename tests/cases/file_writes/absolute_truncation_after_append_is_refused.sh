#!/bin/bash
# ftruncate to a constant size after an append to equal members works, as in 0.3.0. With trigger=0 an fstat precedes the append.
# user: root
# expected_failure: race
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
seq 1000 | tee hosts/sim0/file > hosts/sim1/file
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command python3 - $trigger << 'END'
import os, sys
descriptor = os.open("mnt/nodes/@all/files/data/file", os.O_WRONLY | os.O_APPEND)
if sys.argv[1] == "0":
    os.fstat(descriptor)
os.write(descriptor, bytes(30000))
os.ftruncate(descriptor, 20000)
END
expect_status 0
expect_equal sizes '20000 20000' "$(stat -c %s hosts/sim{0,1}/file | xargs)"
