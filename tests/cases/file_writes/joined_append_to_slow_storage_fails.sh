#!/bin/bash
# An append of 3 MiB with timeout=3s succeeds on storage that writes 900 KiB/s. With trigger=0 the write has no O_APPEND.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir export storage
bindfs -o big_writes --write-rate=900k storage export
start_mounted_session --simulate 1 --export data=export:rw
run_command python3 - $trigger << 'END'
import sys
with open("mnt/nodes/@all:timeout=3s/files/data/file", "ab" if int(sys.argv[1]) else "wb") as file:
    file.write(bytes(3 << 20))
END
expect_status 0
