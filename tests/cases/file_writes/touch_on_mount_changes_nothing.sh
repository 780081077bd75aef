#!/bin/bash
# `touch` of an exported file on the mount sets its modification time, or fails.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
touch -d 2001-01-01 export/reload
start_mounted_session --simulate 1 --export "data=$PWD/export:rw"
path=export/reload
if ((trigger)); then path=mnt/nodes/sim0/files/data/reload; fi
run_command touch $path
((exit_status != 0)) || expect_equal 'year of the modification time' "$(date +%Y)" "$(date -r export/reload +%Y)"
