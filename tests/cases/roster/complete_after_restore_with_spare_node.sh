#!/bin/bash
# The session has a generated key and expected nodes. One node is removed, the session directory is copied, and a spare
# node joins. After a restore of the copy, results are not `complete` while the spare node is silent.
# Without the trigger, two spare nodes join.
. "$CASE_COMMON"
trigger=1
start_node() { tgfsd --role node --name "$1" --join 127.0.0.1:7000 --key-file key --detach; }
tgfsd --role front_end --listen 127.0.0.1:7000 --expected-nodes 'n[1-2]' --detach
cp -p "$TGFS_SESSION/key" key
start_node n1
start_node n2
tgfs status --wait 10s > /dev/null
kill_daemon n2
run_tgfs remove n2
cp -a "$TGFS_SESSION" backup
start_node spare
if ((!trigger)); then start_node other_spare; kill -STOP "$(get_daemon_pid other_spare)"; fi
sleep 1.5
kill -STOP "$(get_daemon_pid spare)"
kill -KILL "$(get_daemon_pid n1)" "$(get_daemon_pid front_end)"
rm -r "$TGFS_SESSION"
cp -a backup "$TGFS_SESSION"
sleep 0.5
tgfsd --role front_end --listen 127.0.0.1:7000 --detach
start_node n1
sleep 2
run_tgfs read nodes/@all:filter=count/system/version
reject_output '^complete'
