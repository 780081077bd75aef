#!/bin/bash
# `xz -dc FILE >> GROUP`, where FILE starts with a block of zeros, must append to each member or fail. xz skips the zeros
# with SEEK_CUR after its SEEK_END, so the write evades the ESPIPE check and shorter members get NUL bytes.
# user: root
# packages: xz-utils
. "$CASE_COMMON"
trigger=1  # 0: the members have equal sizes.

mkdir -p hosts/sim{0,1}
seq 1000 > hosts/sim0/app.log
seq $((trigger ? 10 : 1000)) | tee expected > hosts/sim1/app.log
start_mounted_session --simulate 2 --export 'app=hosts/{node}:rw'
group=mnt/nodes/@all/files/app/app.log
{ head -c 9000 /dev/zero; echo appended; } | tee -a expected | xz > data.xz
run_command bash -c "xz -dc data.xz >> $group"
((exit_status != 0)) || expect_equal 'size on sim1' "$(stat -c %s expected)" "$(stat -c %s hosts/sim1/app.log)"
