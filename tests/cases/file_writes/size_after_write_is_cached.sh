#!/bin/bash
# Right after an open on the mount, SEEK_END includes an append that has returned through another descriptor. So a
# write at that offset overwrites nothing. With trigger=0 the append comes 50 ms after the open.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
start_mounted_session --simulate 1 --export "data=$PWD/export:rw"
run_command python3 - $trigger << 'END'
import os, sys, time
path = "mnt/nodes/sim0/files/data/log"
appender = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
for _ in range(50):
    writer = os.open(path, os.O_WRONLY)
    if sys.argv[1] == "0": time.sleep(0.05)
    os.write(appender, b"appended\n")
    os.lseek(writer, 0, os.SEEK_END)
    os.write(writer, b"written!\n")
    os.close(writer)
END
expect_status 0
expect_equal 'appended lines' 50 "$(grep -c appended export/log)"
