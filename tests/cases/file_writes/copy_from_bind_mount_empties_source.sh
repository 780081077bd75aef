#!/bin/bash
# One node's export on the mount is bound to another directory, as for a container. A `cp` from there to the group is
# refused, and the source keeps its content. With trigger=0 the other directory is a symbolic link.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
echo 'threads = 8' > hosts/sim0/app.conf
start_mounted_session --simulate 2 --export 'etc=hosts/{node}:rw'
if ((trigger)); then mkdir master; mount --bind mnt/nodes/sim0/files/etc master; else ln -s mnt/nodes/sim0/files/etc master; fi
run_command cp master/app.conf mnt/nodes/@all/files/etc/app.conf
expect_equal "source after status $exit_status" 'threads = 8' "$(cat hosts/sim0/app.conf)"
