#!/bin/bash
# pwritev2 with RWF_APPEND writes at the end of each file or fails, also if the front end may not trace the caller. With
# trigger=0 it may.
# user: root
# expected_failure: race
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
seq 2000 | tee hosts/sim{0,1}/log > expected
echo last >> expected
options=(--simulate 2 --export 'data=hosts/{node}:rw')
if ((trigger)); then start_session_that_cannot_trace "${options[@]}"; else start_mounted_session "${options[@]}"; fi
run_command python3 -c 'import os
os.pwritev(os.open("mnt/nodes/@all:timeout=60s/files/data/log", os.O_WRONLY), [b"last\n"], 0, os.RWF_APPEND)'
((exit_status != 0)) || expect_equal 'difference on sim0' '' "$(diff expected hosts/sim0/log || true)"
