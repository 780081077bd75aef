#!/bin/bash
# One node's file is read-only. `cp` to the group on the mount leaves each other node the old or the whole new
# content.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0..3}
seq -f 'old %.0f' 200000 > old_content
seq -f 'new %.0f' 200000 > new_content
for node in sim{0..3}; do cp old_content hosts/$node/input; done
if ((trigger)); then mount --bind --read-only hosts/sim3 hosts/sim3; fi
start_mounted_session --simulate 4 --export 'data=hosts/{node}:rw'
run_command cp new_content mnt/nodes/@all/files/data/input
for path in hosts/sim{0..2}/input; do
  cmp -s old_content $path || cmp -s new_content $path ||
    fail_case "$path: expected the old or new content of $(wc -c < new_content) bytes, got $(wc -c < $path) bytes"
done
