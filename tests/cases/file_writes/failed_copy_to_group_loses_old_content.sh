#!/bin/bash
# `cp` to a group leaves each member with the old content or the new one, also if its disk fills. With trigger=0 the command
# is `tgfs cp`.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
mount -t tmpfs -o size=4k tmpfs hosts/sim1
echo old | tee hosts/sim{0,1}/file
seq 5000 > source
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
path=nodes/@all:timeout=60s/files/data/file
if ((trigger)); then run_command cp source mnt/$path; else run_tgfs cp source $path; fi
expect_status '[13]'
expect_equal 'first line on sim1' old "$(head -1 hosts/sim1/file)"
