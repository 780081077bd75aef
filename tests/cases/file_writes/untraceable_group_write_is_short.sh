#!/bin/bash
# One node has room for 2 MiB of a group write of 3 MiB. The call fails and returns no short count, also if the front end may
# not trace the caller. With trigger=0 it may.
# user: root
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
mount -t tmpfs -o size=2M tmpfs hosts/sim1
options=(--simulate 2 --export 'data=hosts/{node}:rw')
if ((trigger)); then start_session_that_cannot_trace "${options[@]}"; else start_mounted_session "${options[@]}"; fi
run_command python3 -c 'import os
print("count:", os.write(os.open("mnt/nodes/@all:timeout=60s/files/data/file", os.O_WRONLY | os.O_CREAT), bytes(3 << 20)))'
expect_output 'Input/output error'
