#!/bin/bash
# A node server that has stopped a rank crashes, and is restarted with another address of the same front end.
# `tgfs down` resumes the rank, or names the node.
# user: root
. "$CASE_COMMON"
trigger=1
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
start_job 1 sleep 600
wait_until_idle
ip link add first type veth peer name second
for address in 10.0.0.1 10.0.0.2; do ip address add "$address/24" dev first; done
ip link set first up
ip link set second up
tgfsd --role front_end --listen 0.0.0.0:7000 --key-file key --detach
start_node() { tgfsd --role node --name n1 --join "$1:7000" --key-file key --detach; tgfs status --wait 10s > /dev/null; }
start_node 10.0.0.1
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
kill_daemon n1
if ((trigger)); then start_node 10.0.0.2; else start_node 10.0.0.1; fi
run_tgfs down
((exit_status != 0)) || poll_until 2 has_states S "${rank_pids[0]}" || fail_case 'down exited with status 0, but the rank is stopped'
