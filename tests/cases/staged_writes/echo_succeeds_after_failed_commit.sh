#!/bin/bash
# Bash's `echo >> GROUP`, where one member's file system is full and its directory, in which the node stages, is not. If
# the command exits with 0, every member must have the line. With trigger=0 the file system has room.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1} disk
mount -t tmpfs -o size=$((trigger ? 4 : 64))k tmpfs disk
yes '' | head -c 4096 | tee hosts/sim{0,1}/list disk/list > /dev/null
mount --bind disk/list hosts/sim1/list
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command bash -c 'echo entry >> mnt/nodes/@all/files/data/list'
((exit_status == 0)) || exit 0
expect_equal 'entries after exit status 0' 'entry entry' "$(cat hosts/sim{0,1}/list | xargs)"
