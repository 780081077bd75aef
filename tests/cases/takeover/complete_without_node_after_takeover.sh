#!/bin/bash
# A result is `complete` only with every admitted node, also with two live front ends. The primary's host is
# disconnected, and a node server on it joins, and prints `ready`. The successor's results are `complete` without that
# node, and a path of it gives ENOENT. The join may be refused instead.
# user: root
# packages: procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/front_end_hosts.sh"
trigger=1

start_primary
"${simulation[@]}" --daemons 'sim[0-2]'
start_standby

((!trigger)) || disconnect_host primary
run_command ./on_primary "${simulation[@]}" --daemons sim3 --join-timeout 5s
((exit_status == 0)) || exit 0
sleep 0.5
((!trigger)) || wait_until has_counter standby takeovers 1
run_command ./on_standby tgfs read nodes/@all:filter=count/system/version
has_output '^partial' || expect_output '^complete: 4 of 4 members ok'
