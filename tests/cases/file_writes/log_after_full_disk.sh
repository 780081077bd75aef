#!/bin/bash
# Events during a full disk reach the log file once it has space again, or the log says that it missed them.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir disk
mount -t tmpfs -o size=1m tmpfs disk
export TGFS_SESSION=$PWD/disk/session
start_job 50 sleep 600
wait_until_idle
start_session
((!trigger)) || head -c 2M /dev/zero > disk/filler || true
for command in stop resume stop resume; do run_tgfs write jobs/job/@all/ctl "$command"; expect_status 0; done
sleep 0.5
rm -f disk/filler
for command in stop resume; do run_tgfs write jobs/job/@all/ctl "$command"; expect_status 0; done
run_tgfs down
log_path=$TGFS_SESSION/logs/login.log
grep -Eiq 'dropped|missed|No space' "$log_path" ||
  expect_equal 'logged stops, without a note of a loss' 150 "$(grep -c 'stopped PID' "$log_path")"
