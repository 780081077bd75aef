#!/bin/bash
# A node's shared file system, for which bindfs stands, is remounted (`umount -l`, then a new mount) during `tgfs tail -f`.
# Each line that is appended afterwards is printed once. With trigger=0 it is not remounted.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir storage remote
bindfs storage remote
echo start > storage/log
start_session --simulate 1 --export "data=$PWD/remote"
tgfs tail -f --interval 100ms data/log > lines 2>&1 &
wait_until grep -q start lines
if ((trigger)); then umount -l remote; bindfs storage remote; fi
for index in 1 2 3 4; do
  echo "line $index" >> remote/log
  wait_until grep -q "line $index" lines
done
cat lines
expect_equal 'line numbers' '1 2 3 4' "$(awk '/line [0-9]$/ {print $NF}' lines | xargs)"
