#!/bin/bash
# A confirmed replacement or new file survives a power loss, for which a copy of the ext4 image stands.
# user: root
# packages: e2fsprogs
. "$CASE_COMMON"
trigger=1
mkdir export
truncate -s 32M disk.img
mkfs.ext4 -q disk.img
mount -o loop,commit=60 disk.img export  # The default commit interval of 5 s would make the case depend on timing.
echo old > export/config
sync -f export
echo new > new_content
start_session --simulate 1 --export "data=$PWD/export:rw"
# Usage: read_after_power_loss FILE_NAME
read_after_power_loss() {
  ((trigger)) || sync export
  cp disk.img snapshot.img
  e2fsck -fy snapshot.img > /dev/null 2>&1 || (($? == 1))
  debugfs -R "cat $1" snapshot.img 2>&1 | tail -n +2 | xargs
}
run_tgfs cp new_content data/config
expect_status 0
replaced_content=$(read_after_power_loss config)
run_tgfs write nodes/@all/files/data/created new
expect_status 0
created_content=$(read_after_power_loss created)
expect_equal 'replaced file, created file' 'new, new' "$replaced_content, $created_content"
