#!/bin/bash
# One of three nodes has a file. An open of `@all` with O_CREAT on the mount, as by `touch` or `dd conv=notrunc`,
# either fails or gives every node the file.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0..2}
((!trigger)) || touch hosts/sim0/flag
start_mounted_session --simulate 3 --export 'data=hosts/{node}:rw'
echo checkpoint > content
run_command dd if=content of=mnt/nodes/@all/files/data/flag conv=notrunc status=none
((exit_status != 0)) || expect_equal 'nodes with the content' 3 "$(grep -rl checkpoint hosts | wc -l)"
