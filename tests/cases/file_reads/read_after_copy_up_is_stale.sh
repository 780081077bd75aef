#!/bin/bash
# A node's directory is a FUSE union. A job on that node appends to a file of the lower layer while the mount has it open.
# Nobody has replaced the file, so the reader gets the rest of it. With trigger=0 the file is already in the upper layer.
# bindfs, with the type of unionfs, stands for the union.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir storage union
seq 3 > storage/log
bindfs -o subtype=unionfs storage union
start_mounted_session --simulate 1 --export "data=$PWD/union"
exec 3< mnt/nodes/sim0/files/data/log
head -c 2 <&3
if ((trigger)); then cp storage/log copy; mv copy storage/log; fi
echo 4 >> union/log
run_command cat <&3
expect_equal 'rest of the file' '2 3 4' "$(xargs <<< "$output")"
