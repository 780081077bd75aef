#!/bin/bash
# A program appends a mapping of a local log, which a rotation truncates meanwhile, and then a trailer. The confirmed
# trailer is in the file.
# user: root
. "$CASE_COMMON"
trigger=1  # 0: nothing truncates the log.

mkdir export
: > export/file
truncate -s 128M local.log
start_mounted_session --simulate 1 --export data=export:rw
run_command python3 - $trigger << 'END'
import mmap, os, sys, threading, time

def truncate_log():
    while os.path.getsize("export/file") < 8 << 20:
        time.sleep(0.001)
    os.truncate("local.log", 0)

if int(sys.argv[1]):
    threading.Thread(target=truncate_log).start()
descriptor = os.open("mnt/nodes/sim0/files/data/file", os.O_WRONLY | os.O_APPEND)
print("count:", os.write(descriptor, mmap.mmap(os.open("local.log", os.O_RDONLY), 0, prot=mmap.PROT_READ)))
assert os.write(descriptor, b"trailer") == 7
os.close(descriptor)
END
expect_status 0
stat -c 'size: %s' export/file
expect_equal 'end of the file' trailer "$(tail -c 7 export/file | tr -d '\0')"
