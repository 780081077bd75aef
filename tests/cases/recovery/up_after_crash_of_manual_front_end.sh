#!/bin/bash
# A plain `tgfs up` continues the session of a crashed `tgfsd --role front_end --key-file` with that key.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
start_job 1 sleep 600
wait_until_idle
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
start_front_end() { tgfsd --role front_end --listen 127.0.0.1:7000 --key-file key --detach; }
start_front_end
tgfsd --role node --name n1 --join 127.0.0.1:7000 --key-file key --detach
tgfs status --wait 10s > /dev/null
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
kill -KILL "$(get_daemon_pid front_end)"
sleep 0.5
run_tgfs status
if ((trigger)); then run_tgfs up; else start_front_end; fi
sleep 3
cat /tmp/tgfs-logs-*/n1.log
expect_equal 'state of the rank after the recovery' T "$(get_states "${rank_pids[0]}")"
