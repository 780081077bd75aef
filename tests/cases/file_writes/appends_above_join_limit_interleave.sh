#!/bin/bash
# Concurrent appends of 6 MiB through the mount are each contiguous. With trigger=0 they have 2 MiB.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
touch export/log
start_mounted_session --simulate 1 --export data=export:rw
run_command python3 - $((trigger ? 6 << 20 : 2 << 20)) << 'END'
import concurrent.futures, os, sys
record_size = int(sys.argv[1])
def append_records(nodes):
    descriptor = os.open(f"mnt/nodes/{nodes}/files/data/log", os.O_WRONLY | os.O_APPEND)
    for _ in range(4): os.write(descriptor, bytes(record_size - 1) + b"\n")
    os.close(descriptor)
list(concurrent.futures.ThreadPoolExecutor().map(append_records, ["sim0", "@all"]))
print(sum(len(record) == record_size for record in open("export/log", "rb")))
END
expect_equal 'contiguous records' 8 "$output"
