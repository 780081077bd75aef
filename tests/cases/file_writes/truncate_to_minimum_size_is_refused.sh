#!/bin/bash
# `truncate -s '>50000'` extends each smaller member to 50,000 bytes, as in 0.3.0. With trigger=0 the members have equal sizes.
# user: root
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
seq 1000 > hosts/sim0/file
seq $((trigger ? 3000 : 1000)) > hosts/sim1/file
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command truncate -s '>50000' mnt/nodes/@all/files/data/file
expect_status 0
expect_equal sizes '50000 50000' "$(stat -c %s hosts/sim{0,1}/file | xargs)"
