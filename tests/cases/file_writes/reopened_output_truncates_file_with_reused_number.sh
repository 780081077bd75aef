#!/bin/bash
# While a node server is down, the old log is removed and a new one gets its inode number. `> /dev/stderr` on a descriptor
# of the old log leaves the new log's lines. With trigger=0 there is no restart.
# user: root
# packages: e2fsprogs
. "$CASE_COMMON"
trigger=1
mkdir export
truncate -s 8M image
mkfs.ext4 -q -I 256 image
mount -o loop image export
echo 'old log' > export/log
start_mounted_session --simulate 1 --export "data=$PWD/export:rw"
exec 3>> mnt/nodes/sim0/files/data/log
((!trigger)) || kill_daemon sim0
rm export/log
echo 'line of the job' > export/log
((!trigger)) || tgfs sim start sim0 3<&-
wait_until grep -qs job mnt/nodes/sim0/files/data/log
sh -c 'echo warning > /dev/stderr' 2>&3 || true
expect_equal 'new log' 'line of the job' "$(cat export/log)"
