#!/bin/bash
# A disk fills after 2.5 MiB of a write of 3 MiB at an offset. Each member has only the start of the write, so it is
# `unknown`, neither `failed` nor `ok`.
# user: root
. "$CASE_COMMON"
trigger=1  # 0: the disk fills within a part, not between two.

mkdir -p hosts/sim{0,1}
mount -t tmpfs -o size=$((trigger ? 2560 : 2564))k tmpfs hosts/sim1
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
touch hosts/sim{0,1}/file
exec 3<> mnt/nodes/@all:timeout=30s:offset=0/files/data/file
run_command sh -c 'dd if=/dev/zero bs=3M count=1 >&3'
expect_status 1
expect_equal 'MiB in the file of sim1' 2 $(($(stat -c %s hosts/sim1/file) >> 20))
run_command cat mnt/results/last
expect_output '^unknown: sim\[0-1\]$'
