#!/bin/bash
# find, tar, rsync and du must end on an export with a symbolic link to an ancestor, and list each file once. The mount shows
# the link as a directory with a new inode number at each level, so they detect no cycle.
# user: root
. "$CASE_COMMON"
trigger=1

mkdir -p export/run
echo data > export/result
if ((trigger)); then ln -s .. export/run/project; fi
start_mounted_session --simulate 1 --export app=export
run_command find mnt/nodes/sim0/files/app -maxdepth 100 -name result
expect_equal 'number of copies' 1 "$(grep -c '/result$' <<< "$output")"
