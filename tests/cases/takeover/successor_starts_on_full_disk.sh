#!/bin/bash
# The front end crashes three times while the file system of the session directory is full. Each successor must serve the
# named group at once, and the first one with space must save an epoch above theirs.
# user: root
# packages: procps
. "$CASE_COMMON"

mkdir disk
mount -t tmpfs -o size=1m,mode=700 tmpfs disk
export TGFS_SESSION=$PWD/disk/session
start_session --simulate 4
tgfs mkdir groups/suspects
tgfs write groups/suspects/select jobs/sim/@0-9
read_group() { run_tgfs read groups/suspects/@all:timeout=20s/status; expect_output '^complete: 10 of 10 '; }
cat /dev/zero > disk/filler || true
for _ in {1..3}; do
  kill -KILL "$(get_daemon_pid front_end)"
  read_group
done
rm disk/filler
kill -KILL "$(get_daemon_pid front_end)"
read_group
expect_equal 'saved epoch' 5 "$(< disk/session/epoch)"
