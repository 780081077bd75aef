#!/bin/bash
# A standby takes over with the same state, so a confirmed named group survives. Its creation may fail. The standby's
# host is disconnected for a moment, in which a client creates a group. The primary's host is then lost.
# user: root
# packages: procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/front_end_hosts.sh"
trigger=1

start_primary
"${simulation[@]}"
start_standby

((!trigger)) || disconnect_host standby
run_command ./on_primary sh -c 'tgfs mkdir groups/hang && tgfs write groups/hang/select jobs/sim/@0-3'
((exit_status == 0)) || exit 0
sleep 0.2
disconnect_host primary
connect_host standby
wait_until has_counter standby takeovers 1
wait_until has_counter standby nodes_up 4
run_command ./on_standby tgfs read groups/hang/@all:filter=count/status
expect_output '^complete: 4 of 4 members ok'
