#!/bin/bash
# A standby takes over within seconds of the loss of the primary's host. That host also has the two top-level relays, so
# the standby's clients get no result for over 8 s.
# user: root
# packages: procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/front_end_hosts.sh"
trigger=1

simulation=(tgfsd --role simulation --simulate 8 --ranks-per-node 1 --fan-out 2 --join 10.0.0.1:7000 --key-file key --detach)
start_primary --fan-out 2
on_relay_host=()
((!trigger)) || on_relay_host=(./on_primary)
"${on_relay_host[@]}" "${simulation[@]}" --daemons 'relay[0-1]'
"${simulation[@]}" --daemons 'relay[2-5],sim[0-7]'
wait_until has_counter primary nodes_up 8
start_standby
sleep 1

disconnect_host primary
start_time=$(get_time_ms)
wait_until ./on_standby tgfs read jobs/sim/@all:timeout=500ms:filter=count/status
expect_at_most 'ms from the loss of the host to a complete result' 6000 $(($(get_time_ms) - start_time))
