#!/bin/bash
# A script saves a group's result, and later asks `diff -q` whether it has changed. With `unlink`, its size is 1, and
# `diff -q` takes two different nonzero sizes for a difference without a read. With trigger=0 the export lacks `unlink`.
# user: root
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
echo 'threads = 8' | tee hosts/sim{0,1}/app.conf > /dev/null
start_mounted_session --simulate 2 --export "etc=hosts/{node}:rw$( ((trigger)) && echo ,unlink)"
cp mnt/nodes/@all/files/etc/app.conf saved
cmp mnt/nodes/@all/files/etc/app.conf saved
run_command diff -q mnt/nodes/@all/files/etc/app.conf saved
check_known_issue expect_status 0
