#!/bin/bash
# /tmp fills up during a `stop` of 180 ranks, which therefore fails for some. The user stops those with `kill`. After a crash of
# the node server, `down` resumes only the ranks that the session stopped. With trigger=0 the node server does not crash.
# user: root
. "$CASE_COMMON"
trigger=1
start_job 180 sleep 600
mount -t tmpfs tmpfs /mnt
cd /mnt
cp "$(command -v tgfs)" "$(command -v tgfsd)" .
export PATH=/mnt:$PATH TGFS_SESSION=/mnt/session TMPDIR=/mnt
mount -t tmpfs -o size=8k tmpfs /tmp  # One page for the log, and one for the record.
(umask 077; printf '%064d\n' 1 > key)
tgfsd --role front_end --listen 127.0.0.1:7000 --key-file key --detach
tgfsd --role node --name login --listen 127.0.0.1:7001 --join 127.0.0.1:7000 --key-file key --detach
tgfs status --wait 10s > /dev/null
tgfs write jobs/job/@all/ctl stop || true
external_pids=()
for pid in "${rank_pids[@]}"; do
  has_states T "$pid" || { kill -STOP "$pid"; external_pids+=("$pid"); }
done
((!trigger)) || kill_daemon login
tgfs down || true
expect_equal 'resumed ranks that the session never stopped' 0 "$(get_states "${external_pids[@]}" | tr -d T | wc -c)"
