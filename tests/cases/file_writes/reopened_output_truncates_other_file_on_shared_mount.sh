#!/bin/bash
# Another host rotates a log on a shared file system. `> /dev/stderr` on a descriptor of the old log reaches the old log, or
# fails. The new log keeps its lines. With trigger=0 the node itself rotates the log.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir storage remote
bindfs -o attr_timeout=0,entry_timeout=0 storage remote
echo 'old log' > storage/log
start_mounted_session --simulate 1 --export "data=$PWD/remote:rw"
exec 3>> mnt/nodes/sim0/files/data/log
if ((trigger)); then log_directory=storage; else log_directory=remote; fi
mv $log_directory/log $log_directory/log.1
echo 'line of the job' > $log_directory/log
sh -c 'echo warning > /dev/stderr' 2>&3 || true
expect_equal 'new log' 'line of the job' "$(cat storage/log)"
