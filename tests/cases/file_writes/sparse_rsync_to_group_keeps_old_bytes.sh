#!/bin/bash
# `rsync --inplace --sparse` with its delta transfer, the default between hosts, gives each member the source's content, or fails.
# It takes the group for an empty file and seeks over zeros, which keeps the old bytes. With trigger=0 it writes a single file.
# user: root
# packages: rsync
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
seq 100000 | tee hosts/sim0/file > hosts/sim1/file
{ echo start; head -c 256K /dev/zero; echo end; } > source
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
selector=sim1
((trigger == 0)) || selector=@all
run_command rsync --inplace --sparse --no-whole-file source mnt/nodes/$selector/files/data/file
((exit_status == 0)) || exit 0
run_command cmp source hosts/sim1/file
expect_status 0
