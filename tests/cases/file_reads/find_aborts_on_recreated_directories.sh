#!/bin/bash
# A job removes and recreates directories while they are open on the mount. find and du need two things to report no cycle:
# an open directory keeps its status, and one that reuses the inode number of a former ancestor is another directory. With
# trigger=0 nothing changes.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p export/scratch/step
start_mounted_session --simulate 1 --export app=export
run_command python3 - $trigger << 'END'
import os, sys
parent = os.open("mnt/nodes/sim0/files/app/scratch", os.O_RDONLY)
child = os.open("step", os.O_RDONLY, dir_fd=parent)
parent_number, child_number = os.fstat(parent).st_ino, os.fstat(child).st_ino
if int(sys.argv[1]):
    os.rename("export/scratch", "export/old")
    assert os.fstat(child).st_ino == child_number
    os.mkdir("export/scratch")
    os.rename("export/old", "export/scratch/step")
assert os.fstat(child).st_ino == child_number != parent_number
END
expect_status 0
