#!/bin/bash
# A program has appended a line to `>> GROUP` and keeps it open. Another descriptor then replaces the same path's
# content, and closes. The members must have exactly the new content, and no remainder of the earlier line: another tgfs
# writer first commits the appends of the path's other descriptors. With trigger=0 the program calls fsync after its
# line.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command python3 - $trigger << 'END'
import os, sys
group = "mnt/nodes/@all/files/data/log"
descriptor = os.open(group, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
os.write(descriptor, b"a line of the earlier run\n")
if sys.argv[1] == "0":
    os.fsync(descriptor)
with open(group, "w") as file:
    file.write("restart\n")
os.close(descriptor)
END
expect_status 0
expect_equal contents 'restart restart' "$(cat hosts/sim{0,1}/log | xargs)"
