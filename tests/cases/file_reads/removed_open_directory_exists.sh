#!/bin/bash
# `stat` of a removed directory's path fails, also in a process that has it open. With trigger=0 it is closed first.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p export/directory
start_mounted_session --simulate 1 --export "data=$PWD/export"
run_command python3 - $trigger << 'END'
import os, sys
path = "mnt/nodes/sim0/files/data/directory"
descriptor = os.open(path, os.O_RDONLY)
if sys.argv[1] == "0": os.close(descriptor)
os.stat(path)
os.rmdir("export/directory")
print(os.path.exists(path))
END
expect_output '^False$'
