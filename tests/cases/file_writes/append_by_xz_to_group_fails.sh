#!/bin/bash
# `xz -dc FILE >> GROUP` appends to members of different sizes, as in 0.3.0. xz seeks to the end and clears O_APPEND with
# fcntl. If that seek fails, it keeps O_APPEND; but it succeeds, and the write then fails with ESPIPE.
# user: root
# packages: xz-utils
. "$CASE_COMMON"
trigger=1  # 0: the members have equal sizes.

mkdir -p hosts/sim{0,1}
seq 1000 > hosts/sim0/app.log
seq $((trigger ? 10 : 1000)) | tee expected > hosts/sim1/app.log
start_mounted_session --simulate 2 --export 'app=hosts/{node}:rw'
group=mnt/nodes/@all/files/app/app.log
echo appended | tee -a expected | xz > data.xz
run_command bash -c "xz -dc data.xz >> $group"
expect_status 0
run_command cmp expected hosts/sim1/app.log
expect_status 0
seq 20000 | xz > large.xz
print_data() { xz -dc large.xz; echo line; xz -dc data.xz; }
print_data >> expected
print_data >> $group
run_command cmp expected hosts/sim1/app.log
expect_status 0
