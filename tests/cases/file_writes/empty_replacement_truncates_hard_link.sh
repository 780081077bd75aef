#!/bin/bash
# An empty replacement leaves the old content to other hard links.
. "$CASE_COMMON"
trigger=1
mkdir export
echo 'old content' > export/list
ln export/list backup
start_session --simulate 1 --export "data=$PWD/export:rw"
if ((trigger)); then : > input; else echo > input; fi
run_tgfs write nodes/@all/files/data/list < input
expect_status 0
cmp input export/list
expect_equal 'content of the other hard link' 'old content' "$(cat backup)"
