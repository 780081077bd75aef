#!/bin/bash
# A service manager starts a killed primary again at once, with the same key and address and an empty directory, as with
# systemd's RuntimeDirectory or in a container. The standby is healthy and reachable, so the named group and the lease
# must survive, as they do if the primary returns with its directory or not at all.
# packages: procps
. "$CASE_COMMON"
trigger=1
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
start_primary() { tgfsd --role front_end --restart --session primary --listen 127.0.0.1:7000 --key-file key --detach; }
start_job 1 sleep 600
start_primary
tgfsd --role front_end --restart --listen 127.0.0.1:7001 --standby-of 127.0.0.1:7000 --key-file key --detach
tgfsd --role node --join 127.0.0.1:7000 --key-file key --detach
has_standby() { tgfs status 2> /dev/null | grep -q 'standbys: 1'; }
wait_until has_standby
tgfs mkdir groups/suspects
tgfs write groups/suspects/select jobs/job/@all
kill -KILL $(pgrep -f '^tgfsd --role front_end --restart --session primary')
((!trigger)) || rm -r primary
sleep 0.1
start_primary
sleep 8
run_tgfs read groups/suspects/@all:filter=count/status
expect_output '^complete'
