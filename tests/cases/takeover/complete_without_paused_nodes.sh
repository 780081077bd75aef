#!/bin/bash
# A front end with an earlier one's key and address names `unknown_nodes` until the old daemons have joined. Its host is
# reinstalled, so the directory and the record beside the key are lost, while the only old node server is paused. With
# one new node, results are then `complete` without the old one.
# expected_failure: strict
. "$CASE_COMMON"
trigger=1

mkdir keys
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > keys/key)
start_front_end() { tgfsd --role front_end --listen 127.0.0.1:7000 --key-file keys/key --detach; }
start_node() { tgfsd --role simulation --simulate 2 --daemons "$1" --join 127.0.0.1:7000 --key-file keys/key --detach; }
start_front_end
start_node sim0
tgfs status --wait 10s > /dev/null
sleep 1.5
node_pid=$(get_daemon_pid sim0)
((!trigger)) || kill -STOP "$node_pid"
kill -KILL "$(get_daemon_pid front_end)"
sleep 0.2
rm -f keys/.key.* /tmp/.tgfs-*.session-*
export TGFS_SESSION=$PWD/second_session
start_front_end
start_node sim1
sleep 3
run_tgfs read nodes/@all:filter=count/system/version
has_output '^partial' || check_known_issue expect_output '^complete: 2 of 2'
