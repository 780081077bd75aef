#!/bin/bash
# A path that repeats a symbolic link 30,000 times ends no daemon. With trigger=0 it repeats the link 30 times.
trigger=1
. "$CASE_COMMON"
mkdir data
echo content > data/file
ln -s . data/X11
start_session --simulate 2 --export data=data
links=$(python3 -c "print('X11/' * $((trigger ? 30000 : 30)))")
tgfs read "nodes/@all/files/data/${links}file" > /dev/null 2>&1 || true
run_tgfs read jobs/sim/@all:filter=count/status
expect_status 0
