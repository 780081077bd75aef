#!/bin/bash
# After a node replaces a directory by a file, an open on the mount reads the file. It must not fail with ENOTDIR.
# user: root
. "$CASE_COMMON"
trigger=1  # 0: the mount has not seen the directory.

mkdir -p export/output
start_mounted_session --simulate 1 --export app=export
if ((trigger)); then ls mnt/nodes/sim0/files/app/output; fi
rmdir export/output
echo data > export/output
run_command cat mnt/nodes/sim0/files/app/output
expect_output '^data$'
