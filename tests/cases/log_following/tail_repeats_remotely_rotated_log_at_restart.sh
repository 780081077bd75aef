#!/bin/bash
# Another host has rotated a log on a shared FUSE file system, for which bindfs stands. After a later restart of the node
# server, `tgfs tail -f` continues from its last printed line. With trigger=0 the node's own host rotates the log.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir storage remote
bindfs -o attr_timeout=0 storage remote
echo start > storage/log
directory=storage
((trigger)) || directory=remote
start_session --simulate 1 --export "data=$PWD/remote"
tgfs tail -f --interval 100ms data/log > lines 2>&1 &
wait_until grep -q start lines
mv $directory/log $directory/log.1
echo 'line 1' > $directory/log
wait_until grep -q 'line 1' lines
kill_daemon sim0
tgfs sim start sim0
echo 'line 2' >> $directory/log
wait_until grep -q 'line 2' lines
cat lines
expect_equal 'line numbers' '1 2' "$(awk '/line [0-9]$/ {print $NF}' lines | xargs)"
