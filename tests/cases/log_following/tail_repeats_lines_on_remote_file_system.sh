#!/bin/bash
# Another host rotates a log on a shared FUSE file system, for which bindfs stands. `tgfs tail -f` prints each line
# that is appended well after the rotation once. With trigger=0 the node's own host rotates the log.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir storage remote
bindfs storage remote
echo start > storage/log
directory=storage
((trigger)) || directory=remote
start_session --simulate 1 --export "data=$PWD/remote"
tgfs tail -f --interval 100ms data/log > lines 2>&1 &
wait_until grep -q start lines
mv $directory/log $directory/log.1
echo 'new file' > $directory/log
sleep 2
for index in 1 2 3; do
  echo "line $index" >> $directory/log
  sleep 1.2
done
wait_until grep -q 'line 3$' lines
expect_equal 'line numbers' '1 2 3' "$(awk '/line [0-9]$/ {print $NF}' lines | xargs)"
