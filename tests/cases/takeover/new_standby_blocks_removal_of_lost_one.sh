#!/bin/bash
# The operator can always give up a lost standby. The node servers are on the primary's host, so there is no witness.
# The standby's host is lost, and a new standby starts on a third host. Each change still needs the lost one, and its
# error advises `tgfs remove standby`, which fails with EBUSY because of the new one. With trigger=0 the removal is first.
# user: root
# packages: procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/front_end_hosts.sh"
trigger=1

start_primary
./on_primary "${simulation[@]}"
wait_until has_counter primary nodes_up 4
start_standby
disconnect_host standby
kill -KILL $(list_front_end_pids 10.0.0.2)
wait_until has_counter primary standbys 0
((trigger)) || ./on_primary tgfs remove standby

create_host spare 4
./on_spare "${front_end[@]}" --listen 10.0.0.4:7000 --standby-of 10.0.0.1:7000
poll_until 5 has_counter primary standbys 1 || run_command ./on_primary tgfs remove standby
run_command ./on_primary tgfs mkdir groups/target
expect_status 0
