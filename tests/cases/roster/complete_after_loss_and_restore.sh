#!/bin/bash
# A front end runs without its lost session directory, and n2 joins it before the old node n1 does. The operator then
# restores the directory from a copy. While n2 is silent, results are not `complete`.
. "$CASE_COMMON"
trigger=1
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
start_front_end() { tgfsd --role front_end --listen 127.0.0.1:7000 --key-file key --detach; }
start_node() { tgfsd --role node --name "$1" --join 127.0.0.1:7000 --key-file key --detach; }
lose_front_end() { sleep 1.5; kill -KILL "$(get_daemon_pid front_end)"; rm -r "$TGFS_SESSION"; sleep 0.2; }
start_front_end
start_node n1
tgfs status --wait 10s > /dev/null
first_node_pid=$(get_daemon_pid n1)
cp -a "$TGFS_SESSION" backup
if ((trigger)); then kill -STOP "$first_node_pid"; lose_front_end; start_front_end; fi
start_node n2
sleep 1.5
kill -STOP "$(get_daemon_pid n2)"
lose_front_end
cp -a backup "$TGFS_SESSION"
start_front_end
kill -CONT "$first_node_pid"
sleep 3
run_tgfs read nodes/@all:filter=count/system/version
reject_output '^complete'
