#!/bin/bash
# With a node server down, `quorum=100%` refuses the open of `ctl` through a named group, as it does below `jobs/`,
# and no rank is stopped. With trigger=0 the write names the job instead of the group.
trigger=1
. "$CASE_COMMON"
start_session --simulate 4 --ranks-per-node 2
run_tgfs mkdir groups/hang
run_tgfs write groups/hang/select jobs/sim/@all
expect_status 0
kill_daemon sim3
directory=jobs/sim
if ((trigger)); then directory=groups/hang; fi
run_tgfs write "$directory/@all:quorum=100%/ctl" stop
write_output=$output
run_tgfs read jobs/sim/@all:field=state/status
reject_output stopped
output=$write_output
expect_output 'quorum=100% is not met'
