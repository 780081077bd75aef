#!/bin/bash
# One node's follow/ file that was opened before the log existed returns its batch once.
. "$CASE_COMMON"
trigger=1
mkdir export
if ((!trigger)); then touch export/log; fi
start_session --simulate 1 --export "data=$PWD/export"
run_command timeout 10 python3 -c 'import os, pathlib, tgfs
with tgfs.Session() as session, session.open_file("nodes/sim0/follow/data/log", os.O_RDWR | os.O_CREAT) as file:
    pathlib.Path("export/log").write_text("line\n")
    print(file.read_bytes().decode(), end="")'
expect_status 0
expect_equal 'batch' '0 line' "$(xargs <<< "$output")"
