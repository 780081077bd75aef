#!/bin/bash
# `tgfs cp --gather` confirms a backup on an ext4 file system. A copy of its image then stands for the disk after a
# power loss. A copy that `tgfs cp` has confirmed must survive that. With trigger=0 the case runs `sync` first.
# user: root
# packages: e2fsprogs
. "$CASE_COMMON"
trigger=1
mkdir export backup
truncate -s 32M disk.img
mkfs.ext4 -q disk.img
mount -o loop,commit=60 disk.img backup  # The default commit interval of 5 s would make the case depend on timing.
echo 'the only copy' > export/result
start_session --simulate 1 --export "data=$PWD/export:rw"
run_tgfs cp --gather data/result backup
expect_status 0
expect_output 'complete: sim0'
((trigger)) || sync -f backup
cp disk.img snapshot.img
e2fsck -fy snapshot.img > /dev/null 2>&1 || (($? == 1))
expect_equal 'the copy after a power loss' 'the only copy' "$(debugfs -R 'cat sim0/result' snapshot.img 2>&1 | tail -n +2 | xargs)"
