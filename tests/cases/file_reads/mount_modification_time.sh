#!/bin/bash
# The mount reports the modification time of an exported file.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
echo line > export/log
if ((trigger)); then touch -d '3 hours ago' export/log; fi
start_mounted_session --simulate 1 --export "data=$PWD/export"
expected_mtime=$(stat -c %Y export/log)
actual_mtime=$(stat -c %Y mnt/nodes/sim0/files/data/log)
# An st_mtime of 0, which denotes an unknown time, is also correct.
expect_at_most 'st_mtime on the mount minus st_mtime on the node, in seconds' 60 $((actual_mtime - expected_mtime))
