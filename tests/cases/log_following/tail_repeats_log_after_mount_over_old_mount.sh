#!/bin/bash
# A shared file system is mounted again at the same path while the old mount stays below it. `tgfs tail -f` prints each
# line once. With trigger=0 the old mount is detached first.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir storage remote
bindfs storage remote
echo first > storage/log
start_session --simulate 1 --export "data=$PWD/remote"
tgfs tail -f --interval 100ms data/log > lines 2> errors &
wait_until grep -q first lines
((trigger)) || umount --lazy remote
bindfs -o nonempty storage remote
echo second >> storage/log
wait_until grep -q second lines
echo third >> storage/log
wait_until grep -q third lines
echo fourth >> storage/log
wait_until grep -q fourth lines
expect_equal 'lines' 'first,second,third,fourth' "$(cut -d' ' -f2- lines | paste -sd,)"
