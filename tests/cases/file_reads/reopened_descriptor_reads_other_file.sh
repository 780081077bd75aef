#!/bin/bash
# An open pins its file. After a rotation, a program that is given the descriptor as /dev/stdin reads the old file, as on a
# local file system, or fails. With trigger=0 it reads the descriptor itself.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
echo 'old file' > export/log
start_mounted_session --simulate 1 --export "data=$PWD/export"
exec 3< mnt/nodes/sim0/files/data/log
mv export/log export/log.1
echo 'new file' > export/log
if ((trigger)); then run_command cat /dev/stdin <&3; else run_command cat <&3; fi
reject_output 'new file'
