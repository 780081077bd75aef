#!/bin/bash
# A rank is stopped, its node server crashes, and another program resumes the rank. After the node server's restart,
# that program stops the rank. `tgfs down` leaves it stopped.
. "$CASE_COMMON"
trigger=1
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
start_job 1 sh -c 'exec python3 -c "while True: pass"'
tgfsd --role front_end --listen 127.0.0.1:7000 --key-file key --detach
start_node() { tgfsd --role node --name n1 --join 127.0.0.1:7000 --key-file key --detach; tgfs status --wait 10s > /dev/null; }
start_node
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
((!trigger)) || kill_daemon n1
kill -CONT "${rank_pids[0]}"
((!trigger)) || start_node
sleep 0.5
run_tgfs read jobs/job/@all:field=state/status
expect_output running
kill -STOP "${rank_pids[0]}"
sleep 0.2
run_tgfs down
sleep 0.5
expect_equal 'state of a rank that another program has stopped' T "$(get_states "${rank_pids[0]}")"
