#!/bin/bash
# 12 of 24 nodes are silent, and the front end restarts without its session directory. `quorum=90%` refuses the open.
. "$CASE_COMMON"
trigger=1
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
start_front_end() { tgfsd --role front_end --listen 127.0.0.1:7000 --key-file key --detach; }
start_front_end
mkdir -p hosts/n{1..24}
for node in n{1..24}; do
  tgfsd --role node --name "$node" --join 127.0.0.1:7000 --key-file key --export "data=$PWD/hosts/{node}:rw" --detach > /dev/null
done
tgfs status --wait 10s > /dev/null
sleep 0.3
for node in n{13..24}; do kill -STOP "$(get_daemon_pid "$node")"; done
kill -KILL "$(get_daemon_pid front_end)"
((!trigger)) || rm -r "$TGFS_SESSION"
sleep 0.3
start_front_end
are_live_nodes_up() { tgfs status 2> /dev/null | grep -q 'nodes_up: 12'; }
wait_until are_live_nodes_up
run_tgfs write nodes/@all:quorum=90%/files/data/file new
expect_output 'quorum=90% is not met'
expect_equal 'written files' '' "$(find hosts -type f)"
