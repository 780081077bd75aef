#!/bin/bash
# An O_TRUNC open on the mount returns within its timeout, also if the caller has thousands of open files that the front end
# inspects. With trigger=0 it has 10.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
echo content | tee input hosts/sim0/file > hosts/sim1/file
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
ulimit -Sn "$(ulimit -Hn)"
run_command python3 - $((trigger ? 19000 : 10)) << 'END'
import contextlib, os, sys, time
for _ in range(int(sys.argv[1])):
    os.open("input", os.O_RDONLY)
start_time = time.monotonic()
with contextlib.suppress(OSError):
    os.open("mnt/nodes/@all:timeout=100ms/files/data/file", os.O_WRONLY | os.O_TRUNC)
print(int(1000 * (time.monotonic() - start_time)))
END
expect_status 0
expect_at_most 'duration of the open in ms' 200 "$output"
