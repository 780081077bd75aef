#!/bin/bash
# A job on another host still appends to a rotated log on a shared file system, whose FUSE daemon on the node crashes and is
# mounted again. `tgfs tail -f` prints the job's later lines, or says that lines may be missing. With trigger=0 there is no crash.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir storage remote
bindfs -f storage remote &
server_pid=$!
wait_until mountpoint -q remote
echo first > storage/log
start_session --simulate 1 --export "data=$PWD/remote"
tgfs tail -f --interval 100ms data/log > lines 2>&1 &
wait_until grep -q first lines
mv remote/log remote/log.1
echo second > remote/log
wait_until grep -q second lines
echo third >> storage/log.1
wait_until grep -q third lines
if ((trigger)); then
  kill -KILL $server_pid
  umount --lazy remote
  bindfs storage remote
fi
echo fourth >> storage/log.1
echo fifth >> storage/log
poll_until 30 grep -Eq 'fourth|may be missing' lines || fail_case "no line 'fourth' in: $(cat lines)"
