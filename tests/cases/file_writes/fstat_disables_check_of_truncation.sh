#!/bin/bash
# The job appends a line to a log that a program has open with O_APPEND. The program appends, calls fstat, and truncates to its
# file position minus 1. That fails or removes one byte, and keeps the job's line. With trigger=0 there is no fstat.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
echo first > export/log
start_mounted_session --simulate 1 --export "data=$PWD/export:rw"
run_command python3 - $trigger << 'END'
import os, sys
descriptor = os.open("mnt/nodes/sim0/files/data/log", os.O_WRONLY | os.O_APPEND)
with open("export/log", "a") as log: log.write("line of the job\n")
os.write(descriptor, b"note,")
if sys.argv[1] == "1": os.fstat(descriptor)
os.ftruncate(descriptor, os.lseek(descriptor, 0, os.SEEK_CUR) - 1)
END
grep -qx 'line of the job' export/log || fail_case "the log has lost the job's line: $(cat export/log)"
