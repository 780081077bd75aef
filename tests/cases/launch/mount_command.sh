#!/bin/bash
# `tgfs mount` adds mounts to a running session. An unmount ends one's process, and `tgfs down` removes the others, also
# that of a stopped process.
# user: root
. "$CASE_COMMON"
mkdir first second third
run_tgfs mount first
expect_output 'no session is running'
start_session --simulate 2
run_tgfs mount missing
expect_status 1
expect_output 'missing'
for directory in first second third; do
  run_tgfs mount $directory
  expect_status 0
done
run_tgfs mount first
expect_output 'another session or FUSE file system is mounted there'

# The selection has no newline, so it takes effect after the last close has returned. Other clients see it nevertheless.
mkdir first/groups/pair
printf jobs/sim/@0-1 > first/groups/pair/select
expect_equal 'members on another mount' 0-1 "$(cat second/groups/pair/members)"

find_mount_pid() { pgrep -f -- "^[^ ]*tgfsd --role=mount.*--mount=$PWD/$1\$"; }
is_mount_process_gone() { ! find_mount_pid "$1"; }
umount first
wait_until is_mount_process_gone first
kill -STOP "$(find_mount_pid third)"
run_tgfs down
expect_status 0
expect_equal 'mounts after tgfs down' 0 "$(grep -c " $PWD/.* fuse.tgfs" /proc/mounts || true)"
