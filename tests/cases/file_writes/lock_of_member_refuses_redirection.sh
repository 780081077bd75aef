#!/bin/bash
# The changelog replaces a lock on the mount by one on a local file. `flock FILE COMMAND` on the member's own local path leaves
# COMMAND an inherited descriptor that it never reads, so `>` on the mount works, as in 0.3.0. With trigger=0 it locks another file.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
echo old | tee other hosts/sim0/app.conf > hosts/sim1/app.conf
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
lock_path=other
((trigger == 0)) || lock_path=hosts/sim0/app.conf
run_command flock $lock_path bash -c 'echo new > mnt/nodes/@all:quorum=1/files/data/app.conf'
expect_status 0
expect_equal 'content on sim1' new "$(cat hosts/sim1/app.conf)"
