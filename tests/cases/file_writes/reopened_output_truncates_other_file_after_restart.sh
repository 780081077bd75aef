#!/bin/bash
# An open pins its file. After a rotation and a restart of the node server, `> /dev/stderr` on a descriptor of the old log
# reaches the old log, or fails. The new log keeps its lines. With trigger=0 there is no restart.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
echo 'old log' > export/log
start_mounted_session --simulate 1 --export "data=$PWD/export:rw"
exec 3>> mnt/nodes/sim0/files/data/log
mv export/log export/log.1
echo 'line of the job' > export/log
if ((trigger)); then
  kill_daemon sim0
  tgfs sim start sim0 3<&-
fi
wait_until grep -qs job mnt/nodes/sim0/files/data/log
sh -c 'echo warning > /dev/stderr' 2>&3 || true
expect_equal 'new log' 'line of the job' "$(cat export/log)"
