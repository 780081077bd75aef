#!/bin/bash
# COMMAND of `flock FILE COMMAND` copies its inherited descriptor to the group that contains FILE. The open fails with EBUSY, or
# the copy succeeds. It never empties the members. With trigger=0 the shell opens the descriptor.
# user: root
# expected_failure: race
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
echo old | tee hosts/sim0/app.conf > hosts/sim1/app.conf
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
copy_command='cat <&3 > mnt/nodes/@all/files/data/app.conf'
if ((trigger)); then run_command flock hosts/sim0/app.conf sh -c "$copy_command"; else run_command sh -c "exec 3< hosts/sim0/app.conf; $copy_command"; fi
expect_equal 'content of the members' 'old old' "$(cat hosts/*/app.conf | xargs)"
