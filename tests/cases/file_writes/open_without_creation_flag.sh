#!/bin/bash
# Only sim0 has two files. Opening them on the mount as groups, with O_TRUNC or O_APPEND but without O_CREAT, creates
# no file.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
touch hosts/sim0/{O_TRUNC,O_APPEND}
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command python3 -c 'import os, sys
for name in ("O_TRUNC", "O_APPEND"):
    flags = os.O_WRONLY | (getattr(os, name) if sys.argv[1] == "1" else 0)
    try:
        os.close(os.open(f"mnt/nodes/@all/files/data/{name}", flags))
    except OSError as error:
        print(error)' $trigger
expect_status 0
expect_equal 'files on sim1' '' "$(ls hosts/sim1)"
