#!/bin/bash
# pwritev2 with the offset -1 and RWF_APPEND moves the file position to the end. The next `write` to the group follows it, as on
# a local file system, or fails. It is not written at offset 4100. With trigger=0 the second call has RWF_APPEND too.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
echo 'line of the job' | tee hosts/sim{0,1}/log
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command python3 - "$trigger" << 'END'
import os, sys
descriptor = os.open("mnt/nodes/@all/files/data/log", os.O_WRONLY)
os.pwritev(descriptor, [b"one\n"], -1, os.RWF_APPEND)
os.pwritev(descriptor, [b"two\n"], -1, 0 if int(sys.argv[1]) else os.RWF_APPEND)
END
((exit_status != 0)) || expect_equal 'size of the log' 24 "$(stat -c %s hosts/sim0/log)"
