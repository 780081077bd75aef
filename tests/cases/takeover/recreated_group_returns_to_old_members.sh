#!/bin/bash
# A named group's membership never changes silently, also with two live front ends. A lost group may fail. The primary's
# host, which also has a node, is disconnected. A script there removes the group `target` (ranks 4-7) and selects rank 0
# under that name; all calls succeed. After the network returns, the name silently has its old members again, from the
# standby's journal. The script's `kill` for rank 0 ends ranks 4-7, with a `complete` report.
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
./on_primary tgfs mkdir groups/target
./on_primary tgfs write groups/target/select jobs/sim/@4-7
sleep 0.5

((!trigger)) || disconnect_host primary
run_command ./on_primary sh -c 'tgfs rmdir groups/target && tgfs mkdir groups/target &&
  { tgfs write groups/target/select jobs/sim/@0; tgfs read groups/target/members; }'
has_output '^0$' || { echo 'the new selection was refused'; exit 0; }
((!trigger)) || wait_until has_counter standby takeovers 1
connect_host primary
wait_until has_counter standby standbys 1
wait_until has_counter standby nodes_up 4
run_command ./on_primary tgfs write groups/target/@all/ctl kill
run_command ./on_primary tgfs read jobs/sim/@3-7:filter=count/status
expect_output '^complete: 5 of 5 members ok'
