#!/bin/bash
# A front end confirms the join of n1, and crashes and loses its session directory within its first second. The next
# front end's results are not `complete` without n1, which is healthy.
. "$CASE_COMMON"
trigger=1
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
start_front_end() { tgfsd --role front_end --listen 127.0.0.1:7000 --key-file key --detach; }
start_node() { tgfsd --role node --name "$1" --join 127.0.0.1:7000 --key-file key --detach; }
start_front_end
start_node n1
if ((trigger)); then sleep 0.3; else sleep 2; fi
kill -KILL "$(get_daemon_pid front_end)"
rm -r "$TGFS_SESSION"
sleep 0.2
start_front_end
start_node n2
sleep 2
run_tgfs read nodes/@all:filter=count/system/version
reject_output '^complete: 1 '
