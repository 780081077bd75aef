#!/bin/bash
# `cp` from a member to its own group keeps the source's content, also if the source's path is on another session's
# mount.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0..1} second_mnt
echo 'the only copy' > hosts/sim0/input
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
start_session --session /tmp/second --mount second_mnt --simulate 2 --export 'data=hosts/{node}'
mount_point=mnt
if ((trigger)); then mount_point=second_mnt; fi
run_command cp $mount_point/nodes/sim0/files/data/input mnt/nodes/@all/files/data/input
expect_equal 'content of the source' 'the only copy' "$(< hosts/sim0/input)"
