#!/bin/bash
# A reader's descriptor is also opened for appending through /dev/fd. After a rotation, another open of the reader's
# descriptor reads the old log. With trigger=0 there is no writer.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
echo 'old log' > export/log
start_mounted_session --simulate 1 --export "data=$PWD/export:rw"
exec 3< mnt/nodes/sim0/files/data/log
if ((trigger)); then exec 4>> /dev/fd/3; fi
mv export/log export/log.1
echo 'new log' > export/log
run_command cat /dev/fd/3
expect_output '^old log$'
