#!/bin/bash
# The host of a standby that was started with `tgfsd` is cut off. `tgfs status` and `tgfs down` must name it with status 3.
# user: root
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/front_end_hosts.sh"
start_primary
"${simulation[@]}"
start_standby
disconnect_host standby
wait_until has_counter primary standbys 0
run_command ./on_primary tgfs status
expect_status 3
expect_output '^  standby: down'
run_command ./on_primary tgfs down
expect_status 3
expect_output 'front end at 10.0.0.2:7000 may remain'
