#!/bin/bash
# A client of the mount replaces one node's file through `upload/`, and reads the report after each write. The next write
# continues the upload. With trigger=0 the path has a selector.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
echo old > export/file
start_mounted_session --simulate 1 --export "data=$PWD/export:rw"
node=sim0
((trigger)) || node=@sim0
run_command python3 -c 'import sys
with open(f"mnt/nodes/{sys.argv[1]}/upload/data/file", "r+b", buffering=0) as file:
    for part in (b"6\nabc", b"def"):
        file.write(part)
        print(file.read())' "$node"
expect_status 0
expect_equal 'content' abcdef "$(cat export/file)"
