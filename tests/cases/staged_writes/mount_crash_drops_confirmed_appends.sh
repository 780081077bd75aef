#!/bin/bash
# A program has appended 1,000 lines to `>> GROUP`, each with success, and is idle. The mount's process crashes. The
# descriptor may fail, but the appends that have succeeded must be committed, as they are at `tgfs down`. With trigger=0
# the session ends with `tgfs down` instead.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
python3 - << 'END' &
import os, time
descriptor = os.open("mnt/nodes/@all/files/data/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
for _ in range(1000):
    os.write(descriptor, b"confirmed\n")
open("has_written", "w").close()
time.sleep(600)
END
writer_pid=$!
wait_until test -e has_written
if ((trigger)); then
  kill -KILL "$(find /proc/[0-9]*/fd -lname /dev/fuse 2> /dev/null | cut -d/ -f3 | sort -u)"
  sleep 3
  kill $writer_pid
  sleep 1
fi
run_tgfs down
expect_equal 'confirmed lines' '1000 1000' "$(grep -hc confirmed hosts/sim{0,1}/log | xargs)"
