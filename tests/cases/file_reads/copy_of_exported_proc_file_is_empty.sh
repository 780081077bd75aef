#!/bin/bash
# Python's shutil.copyfile, which uses sendfile, copies the content of an exported procfs file from the mount.
# user: root
. "$CASE_COMMON"
trigger=1
start_mounted_session --export kernel=/proc
if ((trigger)); then directory=files/kernel; else directory=system; fi
run_command python3 -c 'import shutil, sys; shutil.copyfile(sys.argv[1], "copy")' "mnt/nodes/login/$directory/meminfo"
expect_status 0
run_command cat copy
expect_output MemTotal
