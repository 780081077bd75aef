#!/bin/bash
# `tgfs write` with an empty input truncates the file in place instead of replacing it, so a backup that is a hard link
# loses its content too. Expected: other hard links keep the old content (docs/files.md, Writes).
# expected_failure: strict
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
