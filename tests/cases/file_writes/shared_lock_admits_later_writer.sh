#!/bin/bash
# While a reader holds a shared lock on the mount, a process of the node gets no exclusive lock. With trigger=0 the reader
# uses the node's own path.
# user: root
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
mkdir export
echo content > export/file
start_mounted_session --simulate 1 --export data=export
if ((trigger)); then path=mnt/nodes/sim0/files/data/file; else path=export/file; fi
run_command python3 - $path << 'END'
import fcntl, os, sys
reader = open(sys.argv[1])
fcntl.lockf(reader, fcntl.LOCK_SH)
if os.fork(): os.wait()
else: fcntl.lockf(open("export/file", "a"), fcntl.LOCK_EX | fcntl.LOCK_NB)
END
expect_status 0
expect_output BlockingIOError
