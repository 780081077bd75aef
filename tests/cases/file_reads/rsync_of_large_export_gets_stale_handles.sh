#!/bin/bash
# A new O_PATH descriptor of a directory works, as rsync needs, also just after the front end has evicted its inode. With
# trigger=0 the tree fits into the inode table.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
start_mounted_session --simulate 1 --memory-budget 32 --export data=export
run_command python3 - $((trigger ? 400 : 20)) << 'END'
import os, sys
prefix = "/".join(["x" * 250] * 12)
for index in range(int(sys.argv[1])):
    os.makedirs(f"export/{prefix}/{index}")
os.chdir(f"mnt/nodes/sim0/files/data/{prefix}")
names = [str(index) for index in range(int(sys.argv[1]))]
for name in names:
    os.stat(name)
for name in names:
    os.close(os.open(".", os.O_RDONLY, dir_fd=os.open(name, os.O_PATH)))
END
expect_status 0
