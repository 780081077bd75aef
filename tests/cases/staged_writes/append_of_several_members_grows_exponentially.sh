#!/bin/bash
# `cat MEMBER... >> GROUP` gives each node the keys of all nodes. Each append changes the inputs that `cat` has yet to
# read, and `cat` cannot see that an input is its output. So the files double with each node, which fills the disks of
# 40 nodes. With trigger=0 the inputs are local copies.
# user: root
. "$CASE_COMMON"
trigger=1
for node in sim{0..15}; do mkdir -p "hosts/$node"; echo "key of $node" > "hosts/$node/keys"; done
cp -r hosts copies
start_mounted_session --simulate 16 --export 'etc=hosts/{node}:rw'
if ((trigger)); then inputs=(mnt/nodes/sim{0..15}/files/etc/keys); else inputs=(copies/sim{0..15}/keys); fi
cat "${inputs[@]}" >> mnt/nodes/@all/files/etc/keys || true
expect_at_most 'line count of the file of sim0' 17 "$(wc -l < hosts/sim0/keys)"
