#!/bin/bash
# truncate("/dev/fd/N") acts on the pinned file or fails, as an open of that path does. After a rotation it empties the new file
# at the old path. futimens on a read-only descriptor likewise changes the new file.
# user: root
. "$CASE_COMMON"
trigger=1  # 0: the descriptor is open for writing.

mkdir export
echo old > export/log
start_mounted_session --simulate 1 --export app=export:rw
if ((trigger)); then exec 3< mnt/nodes/sim0/files/app/log; else exec 3<> mnt/nodes/sim0/files/app/log; fi
mv export/log export/log.1
echo new > export/log
run_command python3 -c 'import os; os.truncate("/dev/fd/3", 0)'
expect_equal 'content of the new file' new "$(cat export/log)"
