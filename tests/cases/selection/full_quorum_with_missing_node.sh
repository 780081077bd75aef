#!/bin/bash
# While a node server is down, `quorum=100%` refuses a write to other ranks, directly and through a named group. With
# trigger=0 every node server is up.
trigger=1
. "$CASE_COMMON"
start_session --simulate 4
if ((trigger)); then kill_daemon sim3; fi
run_tgfs mkdir groups/job
run_tgfs write groups/job/select jobs/sim/@all

partial_writes=()
run_tgfs write 'jobs/sim/@0-3:quorum=100%/ctl' stop
((exit_status == 0)) || [[ -z $(tgfs read jobs/sim/0/history) ]] || partial_writes+=(jobs/sim)
run_tgfs write 'groups/job/@4-7:quorum=100%/ctl' stop
((exit_status == 0)) || [[ -z $(tgfs read jobs/sim/4/history) ]] || partial_writes+=(groups/job)
run_tgfs read jobs/sim/0/history
expect_status 0
expect_equal 'partial writes that quorum=100% admitted' '' "${partial_writes[*]}"
