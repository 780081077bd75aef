#!/bin/bash
# Two nodes run from one image, each with its own overlay, so their separate copies of app.conf have equal inode numbers.
# After an edit on sim0, `cp` from sim0 to sim1 on the mount succeeds. With trigger=0 the edit is 10 minutes old.
# user: root
. "$CASE_COMMON"
trigger=1
# An upper layer cannot be on every file system.
mkdir disk
mount -t tmpfs tmpfs disk
cd disk || exit
mkdir -p image {upper,work,hosts}/sim{0,1}
echo 'threads = 4' > image/app.conf
touch -d yesterday image/app.conf
for node in sim0 sim1; do
  mount -t overlay overlay -o "lowerdir=image,upperdir=upper/$node,workdir=work/$node" "hosts/$node"
done
start_mounted_session --simulate 2 --export 'etc=hosts/{node}:rw'
echo 'threads = 16' > hosts/sim0/app.conf
((trigger)) || touch -d '10 minutes ago' hosts/sim0/app.conf
run_command cp mnt/nodes/sim0/files/etc/app.conf mnt/nodes/sim1/files/etc/app.conf
expect_status 0
expect_equal 'content on sim1' 'threads = 16' "$(cat hosts/sim1/app.conf)"
