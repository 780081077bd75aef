#!/bin/bash
# Concurrent appends of 2 MiB from shared memory through the mount are each contiguous. With trigger=0 the memory is private.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
touch export/log
start_mounted_session --simulate 1 --export data=export:rw
run_command python3 - $trigger << 'END'
import concurrent.futures, mmap, os, sys
record = mmap.mmap(-1, 2 << 20, mmap.MAP_SHARED if int(sys.argv[1]) else mmap.MAP_PRIVATE)
record[-1:] = b"\n"
def append_records(nodes):
    descriptor = os.open(f"mnt/nodes/{nodes}/files/data/log", os.O_WRONLY | os.O_APPEND)
    for _ in range(10): os.write(descriptor, record)
    os.close(descriptor)
list(concurrent.futures.ThreadPoolExecutor().map(append_records, ["sim0", "@all"]))
print(sum(len(line) == len(record) for line in open("export/log", "rb")))
END
expect_equal 'contiguous records' 20 "$output"
