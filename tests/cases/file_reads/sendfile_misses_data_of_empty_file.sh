#!/bin/bash
# A log is empty at the open, and then grows. `sendfile` on the mount returns the new line, after at most about 200 ms.
# With trigger=0 the log has one line at the open.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
if ((trigger)); then : > export/log; else echo start > export/log; fi
start_mounted_session --simulate 1 --export "data=$PWD/export"
run_command python3 -c '
import os, time
source = os.open("mnt/nodes/sim0/files/data/log", os.O_RDONLY)
destination = os.open("copy", os.O_WRONLY | os.O_CREAT)
os.sendfile(destination, source, None, 65536)
with open("export/log", "a") as log:
    log.write("appended\n")
deadline = time.monotonic() + 5
while "appended" not in open("copy").read() and time.monotonic() < deadline:
    os.sendfile(destination, source, None, 65536)
    time.sleep(0.05)
print(open("copy").read())'
expect_output appended
