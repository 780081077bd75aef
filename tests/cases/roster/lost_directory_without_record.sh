#!/bin/bash
# A front end restarts with an empty session directory, and the key's directory is read-only. While the old nodes are
# paused, results are not `complete`.
. "$CASE_COMMON"
trigger=1
mkdir keys
(umask 077; python3 -c 'import secrets; print(secrets.token_hex(32))' > keys/key)
if ((trigger)); then chmod 500 keys; fi
start_front_end() { tgfsd --role front_end --listen 127.0.0.1:7000 --key-file keys/key & front_end_pid=$!; }
start_node() { tgfsd --role node --name "$1" --join 127.0.0.1:7000 --key-file keys/key 2> /dev/null & }
is_node_up() { tgfs topology 2> /dev/null | grep -q "$1 .* up"; }
is_started_or_refused() { [[ -S $TGFS_SESSION/socket ]] || ! kill -0 "$front_end_pid" 2> /dev/null; }
start_front_end
wait_until is_started_or_refused
if ((trigger)) && ! kill -0 "$front_end_pid"; then exit 0; fi
start_node n1
start_node n2
wait_until is_node_up n1
wait_until is_node_up n2
sleep 1
kill -STOP "$(get_daemon_pid n1)" "$(get_daemon_pid n2)"
kill -KILL "$front_end_pid"
wait "$front_end_pid" || true
export TGFS_SESSION=$PWD/second_session
start_front_end
start_node n3
wait_until is_node_up n3
sleep 2
run_tgfs read nodes/@all:filter=count/system/loadavg
reject_output '^complete'
expect_status '[13]'
