#!/bin/bash
# An open pins its file. After a replacement of the file and a restart of the node server, an open of /dev/stdin on that
# descriptor reads the old file, or fails. With trigger=0 there is no restart.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
echo 'old input' > export/input
start_mounted_session --simulate 1 --export "data=$PWD/export"
exec 3< mnt/nodes/sim0/files/data/input
mv export/input export/input.1
echo 'new input' > export/input
if ((trigger)); then
  kill_daemon sim0
  tgfs sim start sim0 3<&-
fi
wait_until grep -qs new mnt/nodes/sim0/files/data/input
run_command cat /dev/stdin <&3
reject_output 'new input'
