#!/bin/bash
# A job keeps replacing a status file by rename. An open of /dev/fd/N reads the file that the descriptor N has pinned, or
# fails. With trigger=0 the descriptor is duplicated instead.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
echo 0 > export/status
start_mounted_session --simulate 1 --export "data=$PWD/export"
python3 -c 'import itertools, os, time
for step in itertools.count(1):
    with open("export/status.new", "w") as file:
        print(step, file=file)
    os.rename("export/status.new", "export/status")
    time.sleep(0.005)' &
run_command python3 - "$trigger" << 'END'
import os, sys
for attempt in range(1000):
    descriptor = os.open("mnt/nodes/sim0/files/data/status", os.O_RDONLY)
    try:
        second_descriptor = os.open(f"/dev/fd/{descriptor}", os.O_RDONLY) if int(sys.argv[1]) else os.dup(descriptor)
    except OSError:
        second_descriptor = os.dup(descriptor)
    expected, actual = os.pread(descriptor, 99, 0), os.pread(second_descriptor, 99, 0)
    if actual != expected:
        sys.exit(f"attempt {attempt}: expected {expected}, got {actual}")
    os.close(descriptor)
    os.close(second_descriptor)
END
expect_status 0
