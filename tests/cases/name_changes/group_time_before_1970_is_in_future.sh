#!/bin/bash
# A file's modification time is an hour before 1970, as after an archive with time 0 was extracted east of UTC. A
# group's stat gives the oldest member's time, so `cp -u` must update it. With trigger=0 the time is an hour after 1970.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
echo old > export/app.conf
touch -d "@$((trigger ? -3600 : 3600))" export/app.conf
echo new > app.conf
start_mounted_session --simulate 1 --export "data=$PWD/export:rw"
group=mnt/nodes/@all/files/data/app.conf
time=$(stat -c %y $group)
run_command cp -u app.conf $group
expect_equal "content after cp -u onto a group of $time" new "$(< export/app.conf)"
