#!/bin/bash
# A program rewrites a group on the mount, reads the write's report, and truncates at its file position. The members
# then have only the written data, or the truncation fails. With trigger=0 it does not read the report.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
for node in sim0 sim1; do echo 'threads = 128 # old' > hosts/$node/settings; done
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command python3 -c 'import sys
with open("mnt/nodes/@all/files/data/settings", "r+b", buffering=0) as file:
    file.write(b"threads = 8\n")
    if sys.argv[1] == "1":
        print(file.read())
    file.truncate()' "$trigger"
((exit_status != 0)) || expect_equal 'size on sim0' 12 "$(stat -c %s hosts/sim0/settings)"
