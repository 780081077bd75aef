#!/bin/bash
# A front end and its standby were started with `tgfsd`. A node server is killed while its rank is stopped, and `tgfs remove`
# runs in the standby's directory. `tgfs down` in the primary's directory must name the node with status 3.
. "$CASE_COMMON"
trigger=1
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
start_job 1 sleep 600
front_end=(tgfsd --role front_end --restart --key-file key --detach)
"${front_end[@]}" --listen 127.0.0.1:7000
"${front_end[@]}" --session standby --listen 127.0.0.1:7001 --standby-of 127.0.0.1:7000
tgfsd --role node --name n1 --join 127.0.0.1:7000 --key-file key --detach
wait_until tgfs write jobs/job/@all/ctl stop
kill_daemon n1
if ((trigger)); then tgfs remove --session standby n1; else tgfs remove n1; fi
run_tgfs down
expect_status 3
expect_output 'no confirmation from n1'
