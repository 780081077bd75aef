#!/bin/bash
# The host of a front end and of the top relays reboots without its directory. The other daemons have lost their parents
# too, and would join again only after 8 s. A result with one new node server must not be complete without them.
# user: root
# packages: procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/front_end_hosts.sh"
trigger=1

simulation=(tgfsd --role simulation --simulate 4 --ranks-per-node 2 --join 10.0.0.1:7000 --key-file key --detach)
simulation+=(--fan-out 2)
start_primary --fan-out 2
./on_primary "${simulation[@]}" --daemons 'relay[0-1]'
"${simulation[@]}" --daemons 'sim[0-2]'
wait_until has_counter primary nodes_up 3
sleep 1

disconnect_host primary
# shellcheck disable=SC2046
kill -KILL $(list_front_end_pids 10.0.0.1) $(./on_primary ss -Htlnp | grep -o 'pid=[0-9]*' | cut -d= -f2)
sleep 0.5
((!trigger)) || rm -r primary .key.session-*
connect_host primary
start_primary --fan-out 2
./on_primary "${simulation[@]}" --daemons sim3
wait_until has_counter primary nodes_up '[1-4]'
run_command ./on_primary tgfs read nodes/@all:filter=count/system/version
has_output '^partial' || expect_output '^complete: 4 of 4'
