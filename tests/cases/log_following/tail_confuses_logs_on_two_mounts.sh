#!/bin/bash
# The link `latest` moves to a directory of another shared file system, whose log has the same inode number. `tgfs tail -f`
# prints the last lines of the old log and all of the new one. With trigger=0 the inode numbers differ.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
for name in one two; do
  mkdir -p storage/$name export/$name
  mount -t tmpfs tmpfs storage/$name
  bindfs storage/$name export/$name
done
((trigger)) || touch storage/two/other
echo start > storage/one/log
printf 'start\nrun two\n' > storage/two/log
ln -s one export/latest
start_session --simulate 1 --export "data=$PWD/export"
tgfs tail -f --interval 100ms data/latest/log > lines 2> diagnostics &
wait_until grep -q start lines
kill -STOP $!
wait_until_idle
echo 'end of run one' >> export/one/log
ln -sfn two export/latest
kill -CONT $!
wait_until grep -q 'run two' lines
expect_equal 'lines' 'start,end of run one,start,run two' "$(cut -d' ' -f2- lines | paste -sd,)"
expect_equal 'diagnostic' 'sim0: another file may have had the name between two polls; lines may be missing' "$(cut -d' ' -f2- diagnostics)"
