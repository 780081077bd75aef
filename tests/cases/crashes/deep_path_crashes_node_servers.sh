#!/bin/bash
# An export has a link to its own directory, like /usr/bin/X11. A node server walks a path by recursion, so one read of
# a path of 120 KB that repeats the link overflows the stack of every node server. The read may succeed or be refused,
# but no daemon may end. With trigger=0 the path repeats the link 30 times instead of 30,000.
# expected_failure: strict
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
