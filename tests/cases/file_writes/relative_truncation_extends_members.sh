#!/bin/bash
# `truncate -s -1 GROUP` must shorten each member by one byte, or fail. It must not extend shorter members with NUL bytes.
# user: root
. "$CASE_COMMON"
trigger=1  # 0: the members have equal sizes.

mkdir -p hosts/sim{0,1}
seq 1000 > hosts/sim0/app.log
seq $((trigger ? 10 : 1000)) | tee expected > hosts/sim1/app.log
start_mounted_session --simulate 2 --export 'app=hosts/{node}:rw'
group=mnt/nodes/@all/files/app/app.log
truncate -s -1 expected
run_command truncate -s -1 $group
((exit_status != 0)) || expect_equal 'size on sim1' "$(stat -c %s expected)" "$(stat -c %s hosts/sim1/app.log)"
