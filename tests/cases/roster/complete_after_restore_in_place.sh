#!/bin/bash
# The roster file is restored from a copy while the front end runs. After a further join and a front-end crash, results
# are not `complete` without the silent node n2, which joined after the copy.
. "$CASE_COMMON"
trigger=1
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
start_front_end() { tgfsd --role front_end --listen 127.0.0.1:7000 --key-file key --detach; }
start_node() { tgfsd --role node --name "$1" --join 127.0.0.1:7000 --key-file key --detach; tgfs status --wait 10s > /dev/null; }
start_front_end
start_node n1
cp -a "$TGFS_SESSION" backup
start_node n2
((!trigger)) || cp -a backup/roster "$TGFS_SESSION/roster"
start_node n3
sleep 1
kill -STOP "$(get_daemon_pid n2)"
kill -KILL "$(get_daemon_pid front_end)"
sleep 0.5
start_front_end
sleep 3
run_tgfs read nodes/@all:filter=count/system/version
reject_output '^complete'
