#!/bin/bash
# `results/last` is the latest write of the reader's process session, or an error, also after a takeover. A client on the
# primary's host has a `complete` write. That host is then disconnected, and its next write reaches only the local node.
# After the network has returned, `results/last` is the earlier, `complete` report again, without an error.
# user: root
# packages: procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/front_end_hosts.sh"
trigger=1

start_primary
./on_primary "${simulation[@]}" --daemons sim0
"${simulation[@]}" --daemons 'sim[1-3]'
wait_until has_counter primary nodes_up 4
start_standby
run_command ./on_primary tgfs write jobs/sim/@0-7/ctl stop
expect_output '^complete'
sleep 1

((!trigger)) || disconnect_host primary
run_command ./on_primary tgfs write jobs/sim/@0-8/ctl resume
expect_output '^partial'
((!trigger)) || wait_until has_counter standby takeovers 1
connect_host primary
((!trigger)) || wait_until has_counter primary takeovers 1
run_command ./on_primary tgfs read results/last
reject_output '^complete'
