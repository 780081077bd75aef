#!/bin/bash
# A front end restarts with an empty session directory and a session record that is 13 minutes old. While the old
# nodes are paused, results are not `complete`.
. "$CASE_COMMON"
trigger=1
mkdir keys
(umask 077; python3 -c 'import secrets; print(secrets.token_hex(32))' > keys/key)
start_front_end() { tgfsd --role front_end --listen 127.0.0.1:7000 --key-file keys/key & front_end_pid=$!; }
start_node() { tgfsd --role node --name "$1" --join 127.0.0.1:7000 --key-file keys/key 2> /dev/null & }
is_node_up() { tgfs topology 2> /dev/null | grep -q "$1 .* up"; }
start_front_end
start_node n1
start_node n2
wait_until is_node_up n1
wait_until is_node_up n2
sleep 1
kill -STOP "$(get_daemon_pid n1)" "$(get_daemon_pid n2)"
kill -KILL "$front_end_pid"
wait "$front_end_pid" || true
if ((trigger)); then touch --no-create --date "13 minutes ago" keys/.key.session-*; fi
export TGFS_SESSION=$PWD/second_session
start_front_end
start_node n3
wait_until is_node_up n3
sleep 2
run_tgfs read nodes/@all:filter=count/system/loadavg
reject_output '^complete'
expect_status '[13]'
