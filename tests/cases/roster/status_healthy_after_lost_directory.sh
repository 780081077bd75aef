#!/bin/bash
# In the first second of a front end that has lost its session directory, `tgfs status` reports the missing nodes.
. "$CASE_COMMON"
trigger=1
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
start_front_end() { tgfsd --role front_end --listen 127.0.0.1:7000 --key-file key --detach; }
start_front_end
tgfsd --role node --name n1 --join 127.0.0.1:7000 --key-file key --detach
sleep 2
kill -STOP "$(get_daemon_pid n1)"
kill -KILL "$(get_daemon_pid front_end)"
rm -r "$TGFS_SESSION"
sleep 0.5
start_front_end
((trigger)) || sleep 2
run_tgfs status
expect_status 3
