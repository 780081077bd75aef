#!/bin/bash
# A `stop` that has returned must never take effect after a later `resume` was `ok`. The standby's host is disconnected
# for 20 s. Meanwhile a program there writes `stop` to an open descriptor of its mount, and gets a timeout. An operator
# on the primary's host then writes `resume`, which is `ok` for every rank. When the network returns, the front end
# starts the expired `stop`: on a new connection from another host, it takes each queued request for the fastest one so
# far, and thus for one that has not waited.
# user: root
# packages: fuse3 procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/front_end_hosts.sh"
trigger=1

mkdir mnt
start_primary
"${simulation[@]}"
start_standby --mount mnt
exec 3<> mnt/jobs/sim/@all:timeout=1s/ctl

((!trigger)) || { disconnect_host standby; sleep 17; }
echo stop >&3 || echo "the stop has returned with an error"
sleep 2
run_command ./on_primary tgfs write jobs/sim/@all/ctl resume
expect_status 0
connect_host standby
wait_until has_counter standby standbys 1
sleep 2
run_command ./on_primary tgfs read jobs/sim/@all:field=state/status
expect_output '^complete'
reject_output stopped
