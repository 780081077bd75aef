#!/bin/bash
# A standby's state survives the loss of the primary's host. The primary is killed with its supervisor and started again
# while the standby's host is disconnected for 3 s. The standby, which has the named group, then adopts the empty state
# of the new primary.
# user: root
# packages: procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/front_end_hosts.sh"
trigger=1

start_primary
"${simulation[@]}"
start_standby
./on_primary tgfs mkdir groups/hang
./on_primary tgfs write groups/hang/select jobs/sim/@0-3
sleep 0.5

((!trigger)) || disconnect_host standby
kill -KILL $(list_front_end_pids 10.0.0.1)
sleep 0.2
start_primary
sleep 3
connect_host standby
wait_until has_counter standby standbys 1
wait_until has_counter standby nodes_up 4
run_command ./on_standby tgfs read groups/hang/@all:filter=count/status
expect_output '^complete: 4 of 4 members ok'
