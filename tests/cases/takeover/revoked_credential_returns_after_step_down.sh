#!/bin/bash
# A revocation is confirmed only when every possible successor has it. The owner shares a job from the standby's host,
# and revokes the credential on the primary's while that is disconnected. The command exits with 0. After the network has
# returned, the guest still stops ranks.
# user: root
# packages: procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/front_end_hosts.sh"
trigger=1

start_primary
"${simulation[@]}"
wait_until has_counter primary nodes_up 4
start_standby
./on_standby tgfs share --job sim --expires 1h --allow control --name colleague -o guest.tgfs

((!trigger)) || disconnect_host primary
run_command ./on_primary tgfs share --revoke colleague
((exit_status == 0)) || exit 0  # A refusal is correct too.
((!trigger)) || wait_until has_counter standby takeovers 1
connect_host primary
((!trigger)) || wait_until has_counter primary takeovers 1
sleep 2
run_tgfs --connect guest.tgfs write jobs/sim/@all/ctl stop
expect_status 1
