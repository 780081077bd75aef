#!/bin/bash
# A large library write at an offset of a single file succeeds on slow storage, as in 0.3.0: each part of 512 KiB has its own
# timeout. With trigger=0 the same write has O_TRUNC, whose parts the node writes as they arrive.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir -p export storage
bindfs -o big_writes --write-rate=5M storage export
start_session --simulate 1 --export data=export:rw
run_command python3 - $trigger << 'END'
import os, sys, tgfs
flags = os.O_WRONLY | os.O_CREAT | (0 if int(sys.argv[1]) else os.O_TRUNC)
with tgfs.Session() as session, session.open_file("nodes/sim0/files/data/file", flags) as file:
    file.write_bytes(bytes(32 << 20))
END
expect_status 0
expect_equal 'file size' $((32 << 20)) "$(wc -c < storage/file)"
