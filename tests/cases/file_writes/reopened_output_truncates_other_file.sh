#!/bin/bash
# An open pins its file. After a rotation, `> /dev/stderr` on a descriptor of the old log reaches the old log, as on a local
# file system, or fails. The new log keeps its lines. With trigger=0 the script writes to the descriptor itself.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
echo 'old log' > export/log
start_mounted_session --simulate 1 --export "data=$PWD/export:rw"
exec 3>> mnt/nodes/sim0/files/data/log
mv export/log export/log.1
echo 'line of the job' > export/log
if ((trigger)); then sh -c 'echo warning > /dev/stderr' 2>&3 || true; else echo warning >&3; fi
expect_equal 'new log' 'line of the job' "$(cat export/log)"
