#!/bin/bash
# `cp` from one node's file to a group that includes it keeps the source.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0..3}
echo 'threads = 8' > hosts/sim0/app.conf
for node in sim{1..3}; do echo 'threads = 1' > hosts/$node/app.conf; done
start_mounted_session --simulate 4 --export 'etc=hosts/{node}:rw'
selector='@sim[1-3]'
if ((trigger)); then selector=@all; fi
run_command cp mnt/nodes/sim0/files/etc/app.conf "mnt/nodes/$selector/files/etc/app.conf"
expect_equal "source after cp with exit status $exit_status" 'threads = 8' "$(cat hosts/sim0/app.conf)"
((exit_status != 0)) || expect_equal 'copy on sim3' 'threads = 8' "$(cat hosts/sim3/app.conf)"
