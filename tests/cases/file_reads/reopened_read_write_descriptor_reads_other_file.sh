#!/bin/bash
# An open pins its file. After a rotation, a program that is given an O_RDWR descriptor as /dev/stdin reads the old file, as
# on a local file system, or fails. With trigger=0 the descriptor is O_RDONLY.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
echo 'old file' > export/log
start_mounted_session --simulate 1 --export "data=$PWD/export:rw"
if ((trigger)); then exec 3<> mnt/nodes/sim0/files/data/log; else exec 3< mnt/nodes/sim0/files/data/log; fi
mv export/log export/log.1
echo 'new file' > export/log
run_command cat /dev/stdin <&3
reject_output 'new file'
