#!/bin/bash
# Concurrent appends of 2 MiB through the mount are each contiguous.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
touch export/log
start_mounted_session --simulate 1 --export "data=$PWD/export:rw"
run_command python3 -c 'import os, sys
record_size = (2048 if sys.argv[1] == "1" else 64) * 1024
# The kernel serializes the appends of one inode, so each process uses another path of the file.
for path, byte in (("mnt/nodes/sim0/files/data/log", b"a"), ("mnt/nodes/@all/files/data/log", b"b")):
    if os.fork() == 0:
        descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
        for _ in range(20):
            os.write(descriptor, byte * (record_size - 1) + b"\n")
        os._exit(0)
os.wait()
os.wait()
print(sum(len(record) != record_size or len(set(record)) != 2 for record in open("export/log", "rb")))' $trigger
expect_status 0
expect_equal 'interleaved records of 40' 0 "$(tail -1 <<< "$output")"
expect_equal 'record count' 40 "$(wc -l < export/log)"
