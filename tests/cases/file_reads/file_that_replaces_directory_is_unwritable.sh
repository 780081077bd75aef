#!/bin/bash
# After a node replaces a directory by a file, an open for writing on the mount succeeds. With trigger=0 the mount has not
# seen the directory.
# user: root
# expected_failure: race
. "$CASE_COMMON"
trigger=1
mkdir -p export/output
start_mounted_session --simulate 1 --export app=export:rw
if ((trigger)); then ls mnt/nodes/sim0/files/app/output; fi
rmdir export/output
echo first > export/output
run_command sh -c 'echo second >> mnt/nodes/sim0/files/app/output'
expect_status 0
