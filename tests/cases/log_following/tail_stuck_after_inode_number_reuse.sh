#!/bin/bash
# A log on a remote file system, for which bindfs stands, is removed, and the new log has the same inode number, as the
# server reuses it. `tgfs tail -f` follows the new log. The link `spare` makes the reuse certain.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir storage remote
bindfs storage remote
echo start > storage/log
if ((trigger)); then ln storage/log storage/spare; else : > storage/spare; ln storage/log storage/old; fi
start_session --simulate 1 --export "data=$PWD/remote"
tgfs tail -f --interval 100ms data/log > lines 2>&1 &
wait_until grep -q start lines
wait_until_idle
rm remote/log
echo 'new file' > storage/spare
mv storage/spare storage/log
wait_until grep -q 'new file' lines
