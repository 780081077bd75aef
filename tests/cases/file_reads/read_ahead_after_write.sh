#!/bin/bash
# A sequential read shows a completed write through another descriptor.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
head -c 16M /dev/zero > export/data
start_mounted_session --simulate 1 --export "data=$PWD/export:rw"
run_command python3 -c 'import os, sys
path, block_size = "mnt/nodes/sim0/files/data/data", 65536
initial_block_count = 40 if sys.argv[1] == "1" else 1  # Read-ahead starts after 2 MiB.
reader, writer = os.open(path, os.O_RDONLY), os.open(path, os.O_WRONLY)
for _ in range(initial_block_count):
    os.read(reader, block_size)
stale_count = 0
for index in range(initial_block_count, initial_block_count + 10):
    os.pwrite(writer, b"new", index * block_size)
    stale_count += not os.read(reader, block_size).startswith(b"new")
print(stale_count)' $trigger
expect_status 0
expect_equal 'stale reads of 10' 0 "$output"
