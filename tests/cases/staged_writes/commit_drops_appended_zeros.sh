#!/bin/bash
# A job appends a binary record of zeros to its file between the open of `> GROUP` and the commit, and is idle during
# the commit. The commit must keep the record. With trigger=0 the record has other values.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
: > export/samples
start_mounted_session --simulate 1 --export "data=$PWD/export:rw"
run_command python3 - $trigger << 'END'
import os, struct, sys
header = b"samples of run 2: time, energy, pressure, volume\n"
record = struct.pack("4d", *[0.0 if sys.argv[1] == "1" else 1.1] * 4)
descriptor = os.open("mnt/nodes/@all/files/data/samples", os.O_WRONLY | os.O_TRUNC)
os.write(descriptor, header)
with open("export/samples", "ab") as job:
    job.write(record)
os.close(descriptor)
print(os.path.getsize("export/samples") - len(header))
END
expect_status 0
expect_equal "bytes of the job's record" 32 "$output"
