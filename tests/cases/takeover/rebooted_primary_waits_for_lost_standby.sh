#!/bin/bash
# A primary that restarts without its journal serves nobody while the host of its standby is silent, because that may
# have the state. After `tgfs remove standby` it continues with its saved roster.
# user: root
# packages: procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/front_end_hosts.sh"
trigger=1

simulation=(tgfsd --role simulation --simulate 4 --ranks-per-node 2 --join 10.0.0.1:7000 --key-file key --detach)
start_primary
"${simulation[@]}"
start_standby

disconnect_host standby
# shellcheck disable=SC2046
kill -KILL $(list_front_end_pids 10.0.0.1)
wait_until start_primary
run_command ./on_primary tgfs read jobs/sim/@all:timeout=2s:filter=count/status
reject_output '^complete'
./on_primary tgfs remove standby
wait_until has_counter primary nodes_up 4
./on_primary tgfs mkdir groups/hang
run_command ./on_primary tgfs read jobs/sim/@all:filter=count/status
expect_output '^complete: 8 of 8'
