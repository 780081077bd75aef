#!/bin/bash
# An append succeeds on slow storage, although it takes longer than one timeout.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1  # 0: the same write without O_APPEND.

mkdir -p export storage
bindfs -o big_writes --write-rate=3M storage export
start_mounted_session --simulate 1 --export data=export:rw
run_command python3 - $trigger << 'END'
import sys
with open("mnt/nodes/@all/files/data/file", "ab" if int(sys.argv[1]) else "wb") as file:
    file.write(bytes(16 << 20))
END
expect_status 0
