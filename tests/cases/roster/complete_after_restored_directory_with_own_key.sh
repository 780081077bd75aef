#!/bin/bash
# The session has the default, generated key. Its login host fails, and the session directory is restored from a copy
# that is older than the join of the silent node n2. Results are not `complete`.
. "$CASE_COMMON"
trigger=1
key_options=()
if ((!trigger)); then (umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key); key_options=(--key-file "$PWD/key"); fi
start_front_end() { tgfsd --role front_end --listen 127.0.0.1:7000 "${key_options[@]}" --detach; }
start_node() { tgfsd --role node --name "$1" --join 127.0.0.1:7000 --key-file key --detach; }
start_front_end
((!trigger)) || cp -p "$TGFS_SESSION/key" key
start_node n1
sleep 0.3
cp -a "$TGFS_SESSION" backup
start_node n2
sleep 1
kill -STOP "$(get_daemon_pid n2)"
kill -KILL "$(get_daemon_pid n1)" "$(get_daemon_pid front_end)"
rm -r "$TGFS_SESSION"
cp -a backup "$TGFS_SESSION"
sleep 0.5
start_front_end
start_node n1
sleep 2
run_tgfs read nodes/@all:filter=count/system/version
reject_output '^complete'
