#!/bin/bash
# `cp` uploads a new file to one node through `upload/` on the mount, as in 0.3.0: fstat of that descriptor succeeds.
# With trigger=0 the file exists already.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim0
((trigger)) || touch hosts/sim0/file
printf '4\nnew\n' > upload
start_mounted_session --simulate 1 --export 'data=hosts/{node}:rw'
run_command cp upload mnt/nodes/sim0/upload/data/file
expect_status 0
expect_equal content new "$(cat hosts/sim0/file)"
