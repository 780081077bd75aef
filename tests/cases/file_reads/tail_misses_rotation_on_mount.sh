#!/bin/bash
# coreutils' `tail -F` of an exported file on the mount prints the lines of the new file after a rotation. With
# trigger=0 it polls the node's own path.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
echo 'old line' > export/log
start_mounted_session --simulate 1 --export "data=$PWD/export"
path=export/log
if ((trigger)); then path=mnt/nodes/sim0/files/data/log; fi
tail -F ---disable-inotify --sleep-interval=0.1 $path > printed 2>&1 &
wait_until grep -q 'old line' printed
echo 'new line after the rotation' > export/next
mv export/next export/log
poll_until 4 grep -q 'new line' printed || fail_case "tail printed only: $(< printed)"
