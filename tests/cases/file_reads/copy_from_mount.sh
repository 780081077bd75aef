#!/bin/bash
# `tgfs cp` copies an unchanged file from the mount.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0..1}
head -c 32M /dev/urandom > hosts/sim0/input
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
source=hosts/sim0/input
if ((trigger)); then source=mnt/nodes/sim0/files/data/input; fi
for ((deadline = SECONDS + 8; SECONDS < deadline; )); do
  run_tgfs cp --nodes sim1 "$source" data/input
  expect_status 0
done
cmp hosts/sim{0,1}/input
