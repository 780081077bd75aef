#!/bin/bash
# One node's copy of a file is read-only. After `cp` to all nodes on the mount, each other node has the old file or
# the whole new one.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0..2}
for node in sim{0..2}; do echo old > "hosts/$node/file"; done
seq 500000 > source
((!trigger)) || { mount --bind hosts/sim2 hosts/sim2; mount -o remount,bind,ro hosts/sim2; }
start_mounted_session --simulate 3 --export "data=$PWD/hosts/{node}:rw"
run_command cp source mnt/nodes/@all/files/data/file
[[ $(head -c 10 hosts/sim0/file) == old ]] || cmp source hosts/sim0/file ||
  fail_case "sim0 has $(stat -c %s hosts/sim0/file) of $(stat -c %s source) bytes, and its old file is lost"
