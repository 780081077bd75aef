#!/bin/bash
# With a node down, a program that opens a group without O_TRUNC and then calls ftruncate (`sort -o`) leaves each live
# node the old or the whole new content.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0..3}
seq -f 'old %.0f' 9 > old_content
seq -f 'new %.0f' 9 > new_content
for node in sim{0..3}; do cp old_content hosts/$node/input; done
start_mounted_session --simulate 4 --export 'data=hosts/{node}:rw'
if ((trigger)); then kill_daemon sim3; fi
run_command sort -o mnt/nodes/@all/files/data/input new_content
for path in hosts/sim{0..2}/input; do
  cmp -s old_content $path || cmp -s new_content $path ||
    fail_case "$path: expected the old or new content of $(wc -c < new_content) bytes, got $(wc -c < $path) bytes"
done
