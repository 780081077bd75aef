#!/bin/bash
# The front end crashes while the file system of the session directory is full for 10 s. The supervisor must replace it,
# at the latest when there is space again, and the named group must survive.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir disk
mount -t tmpfs -o size=1m,mode=700 tmpfs disk
export TGFS_SESSION=$PWD/disk/session
start_session
tgfs mkdir groups/suspects
front_end_pid=$(get_daemon_pid front_end)
((!trigger)) || cat /dev/zero > disk/filler || true
kill -KILL "$front_end_pid"
sleep 10
rm -f disk/filler
sleep 5
run_tgfs ls groups
expect_output suspects
