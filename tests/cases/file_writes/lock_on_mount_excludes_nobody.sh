#!/bin/bash
# An exclusive lock on the mount excludes other processes, or is refused.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
start_mounted_session --simulate 1 --export "data=$PWD/export:rw"
path=export/counter
if ((trigger)); then path=mnt/nodes/sim0/files/data/counter; fi
echo 0 > export/counter
run_command python3 - "$path" << 'END'
import fcntl, os, sys
for lock_file in (fcntl.flock, fcntl.lockf):
    with open(sys.argv[1], "r+") as first_file:
        try: lock_file(first_file, fcntl.LOCK_EX)
        except OSError: continue  # A refusal is correct too.
        if os.fork() == 0:
            try:
                second_file = open(sys.argv[1], "r+")
                lock_file(second_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                print("two holders:", lock_file.__name__, flush=True)
            finally: os._exit(0)
        os.wait()
END
expect_status 0
reject_output 'two holders'
