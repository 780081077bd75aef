#!/bin/bash
# Two descriptors append to one node's file on the mount, as in `program >> F 2>> F`. The first write, of 1 MiB, has
# returned before the second starts. It must be first in the file. With trigger=0 it has 512 KiB.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
start_mounted_session --simulate 1 --export "data=$PWD/export:rw"
run_command python3 - $trigger << 'END'
import mmap, os, sys
path = "mnt/nodes/sim0/files/data/log"
block = mmap.mmap(-1, 524288 << int(sys.argv[1]))  # Aligned to a page, as dd's buffer is.
block.write(b"output \n" * (len(block) // 8))
output, error = (os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND) for _ in range(2))
assert os.write(output, block) == len(block)
os.write(error, b"error\n")
os.close(error)
os.close(output)
print("the later write is", len(block) - open("export/log", "rb").read().index(b"error"), "bytes early")
END
expect_status 0
expect_output 'is 0 bytes early'
