#!/bin/bash
# The mount accepts `filter=grep` in one selector and its `pattern` in a later one, as `tgfs read` does. With
# trigger=0 both are in the later one.
# user: root
trigger=1
. "$CASE_COMMON"
mkdir -p logs/run
echo 'out of memory' > logs/run/app.log
start_mounted_session --simulate 2 --export logs=logs
path=nodes/@all/files/logs/run/@all:filter=grep:pattern=memory
if ((trigger)); then path=nodes/@all:filter=grep/files/logs/run/@all:pattern=memory; fi
run_tgfs read "$path"
expect_output '^complete: 2 of 2'
run_command cat "mnt/$path"
expect_output '^complete: 2 of 2'
