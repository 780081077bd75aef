#!/bin/bash
# sendfile of a group fails with EINVAL, so that programs fall back to `read`, also if the open has created the members.
# It does not end the report at the size of the written data. With trigger=0 the members exist.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
((trigger)) || touch hosts/sim{0,1}/file
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command python3 - << 'END'
import os
descriptor = os.open("mnt/nodes/@all/files/data/file", os.O_RDWR | os.O_CREAT)
os.write(descriptor, b"abc")
try:
    while os.sendfile(1, descriptor, os.lseek(1, 0, os.SEEK_CUR), 1 << 16):
        pass
except OSError:
    os.write(1, os.read(descriptor, 1 << 16))
END
expect_output '^complete: 2 of 2 members ok'
