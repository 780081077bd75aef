#!/bin/bash
# A client opens one node's file for appending, the job appends a line, and the client writes one and calls truncate(),
# which cuts at the file position. As on a local file, both lines stay, or else the call fails. With trigger=0 the job
# appends before the open.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
echo start > export/log
start_mounted_session --simulate 1 --export "data=$PWD/export:rw"
run_command python3 -c '
import os, sys
def append_job_line():
    os.system("echo a long line of the job >> export/log")
if sys.argv[1] == "0":
    append_job_line()
with open("mnt/nodes/sim0/files/data/log", "a") as log:
    if sys.argv[1] == "1":
        append_job_line()
    log.write("client\n")
    log.truncate()' "$trigger"
expect_equal content $'start\na long line of the job\nclient' "$(cat export/log)"
