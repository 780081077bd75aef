#!/bin/bash
# After the crash of a `tgfsd --role front_end --key-file`, `tgfs down --leave-stopped` uses that key and leaves the
# rank stopped.
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
wait_until_idle
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
tgfsd --role front_end --listen 127.0.0.1:7000 --key-file key --detach
tgfsd --role node --name n1 --join 127.0.0.1:7000 --key-file key --detach
run_tgfs status --wait 10s
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
((!trigger)) || kill -KILL "$(get_daemon_pid front_end)"
run_tgfs down --leave-stopped
sleep 2
cat /tmp/tgfs-logs-*/n1.log
expect_equal 'state of the rank after down --leave-stopped' T "$(get_states "${rank_pids[0]}")"
