#!/bin/bash
# A named group's membership never changes silently. The standby's host is disconnected, and the operator runs `tgfs
# remove standby`. The witnesses are reachable, but do not learn that. The standby's host returns during a short cut of
# the primary's, and they elect it with its old journal. A group that was re-created has its old members again.
# user: root
# packages: procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/front_end_hosts.sh"
trigger=1

start_primary
"${simulation[@]}"
wait_until has_counter primary nodes_up 4
start_standby
./on_primary tgfs mkdir groups/target
./on_primary tgfs write groups/target/select jobs/sim/@4-7

disconnect_host standby
wait_until has_counter primary standbys 0
((!trigger)) || ./on_primary tgfs remove standby
./on_primary tgfs rmdir groups/target
./on_primary tgfs mkdir groups/target
./on_primary tgfs write groups/target/select jobs/sim/@0
disconnect_host primary
connect_host standby
poll_until 10 has_counter standby takeovers 1 || true
connect_host primary
wait_until has_counter primary standbys 1
run_command ./on_primary tgfs read groups/target/members
expect_equal members 0 "$output"
