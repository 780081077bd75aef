#!/bin/bash
# A front end has lost its directory, and its successor names `unknown_nodes`, because the node server with the stopped rank
# is paused. `tgfs down` must name them too, with status 3.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
start_job 1 sleep 600
start_front_end() { tgfsd --role front_end --listen 127.0.0.1:7000 --key-file key --detach; }
start_front_end
tgfsd --role node --name n1 --join 127.0.0.1:7000 --key-file key --detach
wait_until tgfs write jobs/job/@all/ctl stop
front_end_pid=$(get_daemon_pid front_end)
kill -STOP "$(get_daemon_pid n1)"
kill -KILL "$front_end_pid"
wait_until test ! -e "/proc/$front_end_pid"
rm -r session
start_front_end
run_tgfs down
expect_status 3
expect_output 'no confirmation from .*unknown_nodes'
