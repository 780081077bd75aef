#!/bin/bash
# Only sim0 has two files. Opening them as groups, with O_TRUNC or O_APPEND but without O_CREAT, creates no file, also if the
# front end may not trace the caller. With trigger=0 it may.
# user: root
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
touch hosts/sim0/{O_TRUNC,O_APPEND}
options=(--simulate 2 --export 'data=hosts/{node}:rw')
if ((trigger)); then start_session_that_cannot_trace "${options[@]}"; else start_mounted_session "${options[@]}"; fi
run_command python3 -c 'import os
for name in "O_TRUNC", "O_APPEND":
    os.close(os.open(f"mnt/nodes/@all/files/data/{name}", os.O_WRONLY | getattr(os, name)))'
expect_status 0
expect_equal 'files on sim1' '' "$(ls hosts/sim1)"
