#!/bin/bash
# A descriptor's first sendfile starts at the file's end. A later one copies a line that was appended a second ago. With
# trigger=0 an fstat precedes it.
# user: root
# expected_failure: race
. "$CASE_COMMON"
trigger=1
mkdir export
echo first > export/log
start_mounted_session --simulate 1 --export data=export
run_command python3 - $trigger << 'END'
import os, sys, time
descriptor = os.open("mnt/nodes/sim0/files/data/log", os.O_RDONLY)
os.sendfile(1, descriptor, 6, 4096)
os.system("echo second >> export/log")
time.sleep(1)
if sys.argv[1] == "0": os.fstat(descriptor)
os.sendfile(1, descriptor, 6, 4096)
END
expect_equal 'copied line' second "$output"
