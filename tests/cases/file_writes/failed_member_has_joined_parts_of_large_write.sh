#!/bin/bash
# A disk fills after 2 MiB of a write of 3 MiB. Its member has the start of the write, so it is `unknown`, not `failed`.
# user: root
. "$CASE_COMMON"
trigger=1  # 0: the disk fills within a part, not between two.

mkdir -p hosts/sim{0,1}
mount -t tmpfs -o size=$((trigger ? 2048 : 2052))k tmpfs hosts/sim1
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
exec 3<> mnt/nodes/@all:timeout=30s/files/data/file
run_command sh -c 'dd if=/dev/zero bs=3M count=1 >&3'
expect_status 1
expect_equal 'MiB in the file of sim1' 2 $(($(stat -c %s hosts/sim1/file) >> 20))
run_command cat <&3
expect_output '^unknown: sim1$'
