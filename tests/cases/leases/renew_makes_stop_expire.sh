#!/bin/bash
# A `stop` lasts until `resume`, also after a named group has added a lease and renewed it, as `tgfs stacks --stop` does.
# Rank 1 has only a longer lease, whose end shows that the first has expired. With trigger=0 the lease is not renewed.
trigger=1
. "$CASE_COMMON"
start_job 2 sleep 600
start_session
run_tgfs write jobs/job/0/ctl stop
expect_status 0
run_tgfs mkdir groups/snapshot
run_tgfs write groups/snapshot/select jobs/job/@0
run_tgfs write groups/snapshot/@all/ctl 'stop_for 2s'
expect_status 0
if ((trigger)); then run_tgfs write groups/snapshot/@all/ctl 'renew 2s'; fi
run_tgfs write groups/snapshot/@all/ctl release
run_tgfs write jobs/job/1/ctl 'stop_for 3s'
wait_until has_states S "${rank_pids[1]}"
expect_equal 'state of rank 0' T "$(get_states "${rank_pids[0]}")"
