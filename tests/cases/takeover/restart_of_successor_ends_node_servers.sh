#!/bin/bash
# A primary and its standby run as services. After a restart of the first, they have changed roles. Seconds later the
# second is restarted with its own command line, as by `systemctl restart`, which takes 0.3 s. The node server must stay
# for its --orphan-timeout of 10 minutes, and the first front end must take over with the named group.
# packages: procps
. "$CASE_COMMON"
trigger=1
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
start_first() { tgfsd --role front_end --restart --session first --listen 127.0.0.1:7000 --key-file key --detach; }
start_second() {
  tgfsd --role front_end --restart --session second --listen 127.0.0.1:7001 --standby-of 127.0.0.1:7000 --key-file key --detach
}
list_pids() { pgrep -f "^tgfsd --role front_end --restart --session $1"; }
has_exited() { ! list_pids "$1" > /dev/null; }
stop_service() { kill -TERM $(list_pids "$1"); wait_until has_exited "$1"; }
has_counter() { tgfs status 2> /dev/null | grep -q "$1"; }
export TGFS_SESSION=$PWD/first
start_job 1 sleep 600
start_first
start_second
tgfsd --role node --join 127.0.0.1:7000 --key-file key --detach --log-file node.log
wait_until has_counter 'standbys: 1'
tgfs mkdir groups/suspects
tgfs write groups/suspects/select jobs/job/@all
stop_service first
start_first
wait_until has_counter 'takeovers: 1'
wait_until has_counter 'standbys: 1'
sleep 5
stop_service second
# The control starts it only after the takeover.
if ((trigger)); then sleep 0.3; else sleep 4; fi
start_second &
sleep 12
cat node.log
run_tgfs read groups/suspects/@all:filter=count/status
expect_output '^complete'
