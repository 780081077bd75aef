#!/bin/bash
# `cat GROUP >> GROUP`. The merged result is no member's content, so no member may get it. With trigger=0 cat reads a
# member.
# user: root
. "$CASE_COMMON"
trigger=1
for node in sim{0,1}; do mkdir -p hosts/$node; echo "name = $node" > hosts/$node/app.conf; done
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
source=mnt/nodes/$( ((trigger)) && echo @all || echo sim0)/files/data/app.conf
run_command bash -c "cat $source | cat >> mnt/nodes/@all/files/data/app.conf"
run_command cat hosts/sim{0,1}/app.conf
reject_output 'members? ok|member:'
