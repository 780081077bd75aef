#!/bin/bash
# The session directory is restored from a copy of the previous session, which had the same key, address and node name.
# The running node server joins the new front end and keeps its rank stopped; its dead predecessor does not replace it.
. "$CASE_COMMON"
trigger=1
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
start_job 1 sleep 600
wait_until_idle
start_front_end() { tgfsd --role front_end --listen 127.0.0.1:7000 --key-file key --detach; }
start_node() { tgfsd --role node --name n1 --join 127.0.0.1:7000 --key-file key --detach; tgfs status --wait 10s > /dev/null; }
start_front_end
start_node
((!trigger)) || cp -a "$TGFS_SESSION" backup
run_tgfs down
start_front_end
start_node
((trigger)) || cp -a "$TGFS_SESSION" backup
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
kill -KILL "$(get_daemon_pid front_end)"
rm -r "$TGFS_SESSION"
cp -a backup "$TGFS_SESSION"
sleep 0.3
start_front_end
run_tgfs status --wait 10s
expect_status 0
expect_equal 'state of the stopped rank' T "$(get_states "${rank_pids[0]}")"
