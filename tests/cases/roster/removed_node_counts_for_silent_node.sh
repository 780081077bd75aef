#!/bin/bash
# A front end restarts without its directory while n2 is silent. The join of the removed node n3 does not make results
# `complete`.
. "$CASE_COMMON"
trigger=1

(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
start_front_end() { tgfsd --role front_end --listen 127.0.0.1:7000 --key-file key --detach; }
is_daemon_up() { [[ $(get_daemon_field "$1" state 2> /dev/null) == up ]]; }
start_front_end
for node in n1 n2 n3; do tgfsd --role node --name "$node" --join 127.0.0.1:7000 --key-file key --detach; done
tgfs status --wait 10s > /dev/null

removed_pid=$(get_daemon_pid n3)
pause_daemon n3
tgfs remove n3
pause_daemon n2
kill -KILL "$(get_daemon_pid front_end)"
sleep 0.5
rm -r "$TGFS_SESSION"
start_front_end
wait_until is_daemon_up n1
if ((trigger)); then
  kill -CONT "$removed_pid"
  poll_until 15 is_daemon_up n3 || true
fi
run_tgfs read nodes/@all:filter=count/system/version
expect_output '^partial'
