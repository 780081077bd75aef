#!/bin/bash
# find lists each file of an export with a link to an ancestor once, also if it starts at `files`, whose listing gives the
# directories below it no identity.
# user: root
. "$CASE_COMMON"
trigger=1  # 0: find starts at the export.

mkdir -p export/run
echo data > export/result
ln -s .. export/run/project
start_mounted_session --simulate 1 --export app=export
if ((trigger)); then path=files; else path=files/app; fi
run_command find mnt/nodes/sim0/$path -maxdepth 30 -name result
expect_equal 'number of copies' 1 "$(grep -c '/result$' <<< "$output")"
