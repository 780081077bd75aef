#!/bin/bash
# A program has 8,000 files of the mount open for reading, and opens an exported file with O_TRUNC. Meanwhile each
# read of another client with timeout=1s succeeds. With trigger=0 the open has O_APPEND.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
ulimit -n 12000
start_mounted_session --simulate 4 --ranks-per-node 2500 --export "data=$PWD/export:rw"
python3 - $trigger << 'END' &
import os, sys, time
descriptors = [os.open(f"mnt/jobs/sim/{rank}/status", os.O_RDONLY) for rank in range(8000)]
open("is_ready", "w").close()
time.sleep(1)
os.open("mnt/nodes/sim0/files/data/summary", os.O_WRONLY | os.O_CREAT | (os.O_TRUNC if sys.argv[1] == "1" else os.O_APPEND))
open("is_finished", "w").close()
time.sleep(60)
END
wait_until test -e is_ready
run_command python3 -c 'import os, time, tgfs
session, longest = tgfs.Session(), 0
while not os.path.exists("is_finished"):
    start = time.monotonic()
    session.read("jobs/sim/@0/status", timeout="1s")
    longest = max(longest, time.monotonic() - start)
print(int(longest * 1000))'
expect_status 0
expect_at_most 'longest read in ms' 1250 "$output"
