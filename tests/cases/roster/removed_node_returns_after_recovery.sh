#!/bin/bash
# An expected node never joins. A spare node joins, and the operator removes the expected one. After a restart of the
# front end, the removed node stays removed. Without the trigger, the spare node joins after the removal.
. "$CASE_COMMON"
trigger=1
start_node() { tgfsd --role node --name "$1" --detach; sleep 1.5; }
tgfsd --role front_end --listen 127.0.0.1:7000 --expected-nodes 'n[1-2]' --detach
start_node n1
if ((trigger)); then start_node spare; fi
run_tgfs remove n2
expect_status 0
if ((!trigger)); then start_node spare; fi
sleep 1.5
run_tgfs read nodes/@all:filter=count/system/version
expect_output '^complete: 2 '
kill -KILL "$(get_daemon_pid front_end)"
sleep 0.3
tgfsd --role front_end --listen 127.0.0.1:7000 --detach
run_tgfs status --wait 5s
run_tgfs read nodes/@all:filter=count/system/version
expect_output '^complete: 2 '
