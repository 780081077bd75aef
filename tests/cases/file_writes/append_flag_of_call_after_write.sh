#!/bin/bash
# A program writes a line on the mount, the job appends one, and the program appends another with RWF_APPEND. All three
# lines stay. With trigger=0 the first line is an RWF_APPEND write too.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
: > export/log
start_mounted_session --simulate 1 --export "data=$PWD/export:rw"
run_command python3 -c 'import os, sys
descriptor = os.open("mnt/nodes/sim0/files/data/log", os.O_WRONLY)
os.pwritev(descriptor, [b"first\n"], 0, 0 if sys.argv[1] == "1" else os.RWF_APPEND)
with open("export/log", "a") as log:
    log.write("job\n")
os.pwritev(descriptor, [b"second\n"], 0, os.RWF_APPEND)' "$trigger"
expect_status 0
expect_equal 'lines' 'first job second' "$(xargs < export/log)"
