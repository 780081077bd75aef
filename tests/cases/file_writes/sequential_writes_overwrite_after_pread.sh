#!/bin/bash
# A client writes lines to a group on the mount with `write`, and reads each report with `pread`. A member that is
# `ok` for the writes has all of them, also if another node has died.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0..2}
start_mounted_session --simulate 3 --export 'data=hosts/{node}:rw'
exec 3<> mnt/nodes/@all:format=json/files/data/file
if ((trigger)); then kill_daemon sim2; fi
python3 - > confirmed << 'END'
import contextlib, json, os
for number in 1, 2, 3:
    with contextlib.suppress(OSError):
        os.write(3, f"line {number}\n".encode())
    report = b""
    while block := os.pread(3, 65536, len(report)):
        report += block
    if json.loads(report)["members"]["ok"].startswith("sim[0-"):
        print("line", number)
END
expect_equal 'content on sim0' "$(paste -sd'|' confirmed)" "$(paste -sd'|' hosts/sim0/file)"
