#!/bin/bash
# A front end restarts without its directory, a new node joins, and an old node server restarts. Results are
# `complete` once all are up.
. "$CASE_COMMON"
trigger=1

(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
start_front_end() { tgfsd --role front_end --listen 127.0.0.1:7000 --key-file key --detach; }
start_node() { tgfsd --role node --name "$1" --join 127.0.0.1:7000 --key-file key --detach; }
has_result() { run_tgfs read nodes/@all:filter=count/system/version > /dev/null; has_output "$1"; }
start_front_end
start_node n1
start_node n2
tgfs status --wait 10s > /dev/null
sleep 1

kill -KILL "$(get_daemon_pid front_end)" "$(get_daemon_pid n2)"
sleep 0.5
rm -r "$TGFS_SESSION"
start_front_end
((!trigger)) || start_node n3
start_node n2
wait_until has_result "$((2 + trigger)) of $((2 + trigger)) members ok"
poll_until 25 has_result '^complete' || true
expect_output '^complete'
