#!/bin/bash
# `tgfs stacks` without a session works if /tmp is full and /var/tmp has room. With trigger=0 /tmp has room too.
# user: root
. "$CASE_COMMON"
trigger=1
unset TMPDIR
mount -t tmpfs -o size=1M tmpfs /var/tmp
for name in .suite case; do mount --mkdir --rbind /tmp/$name /var/tmp/$name; done
mount --rbind /var/tmp /tmp
mount -t tmpfs tmpfs /var/tmp
((!trigger)) || head -c 1M /dev/zero > /tmp/filler
start_job 2 sleep 600
wait_until_idle
output=$(tgfs stacks job --format folded 2>&1) || exit_status=$?  # run_command needs room in /tmp.
expect_status 0
expect_output 'nanosleep.* 2$'
expect_equal 'remaining session directories' '' "$(find /tmp /var/tmp -maxdepth 1 -name 'tgfs-stacks-*')"
