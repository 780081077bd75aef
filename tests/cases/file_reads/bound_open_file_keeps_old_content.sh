#!/bin/bash
# One file of the mount is bound to another path, and one process keeps it open while the node replaces it. Another process's
# new open fails, and reads the new file after that close. With trigger=0 nobody keeps it open.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
echo old > export/app.conf
start_mounted_session --simulate 1 --export data=export
touch app.conf
mount --bind mnt/nodes/sim0/files/data/app.conf app.conf
if ((trigger)); then exec 3< app.conf; fi
echo new > export/app.conf.new
mv export/app.conf.new export/app.conf
run_command sh -c 'exec cat app.conf 3<&-'
((!trigger)) || expect_output 'Stale file handle$'
exec 3<&-
wait_until grep -qsx new app.conf
