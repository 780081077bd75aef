#!/bin/bash
# pwritev2 with RWF_APPEND on the mount writes at the end of each file, or fails.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0..1}
for node in sim{0..1}; do echo 'first line' > hosts/$node/log; done
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command python3 - $trigger << 'END'
import os, sys
descriptor = os.open("mnt/nodes/@all/files/data/log", os.O_WRONLY | (0 if sys.argv[1] == "1" else os.O_APPEND))
os.pwritev(descriptor, [b"note\n"], 0, os.RWF_APPEND)
END
((exit_status != 0)) || expect_equal 'size on sim0' 16 "$(wc -c < hosts/sim0/log)"
