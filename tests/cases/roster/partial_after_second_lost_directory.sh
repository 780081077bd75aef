#!/bin/bash
# Three nodes join a front end that still lacks the old node n1, and the session directory is lost again. Once all four
# nodes are up, results are `complete`.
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
kill -STOP "$first_node_pid"
lose_front_end
start_front_end
for node in n2 n3 n4; do start_node "$node"; done
if ((trigger)); then lose_front_end; start_front_end; fi
kill -CONT "$first_node_pid"
are_nodes_up() { tgfs status 2> /dev/null | grep -q 'nodes_up: 4'; }
wait_until are_nodes_up
sleep 2
run_tgfs read nodes/@all:filter=count/system/version
expect_output '^complete'
