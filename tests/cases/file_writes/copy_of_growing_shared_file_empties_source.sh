#!/bin/bash
# The nodes export a shared file system, for which bindfs stands, and the source of a `cp` to the group is that same
# file on the login host. The copy is refused, also while the job appends to the file. With trigger=0 nothing appends.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir storage remote
bindfs storage remote
seq 1000 > storage/log
start_mounted_session --simulate 2 --export 'data=remote:rw'
if ((trigger)); then while :; do echo job; sleep 0.01; done >> storage/log & fi
for _ in {1..20}; do
  run_command cp storage/log mnt/nodes/@all/files/data/log
  expect_equal "second line of the source after status $exit_status" 2 "$(sed -n 2p storage/log)"
done
