#!/bin/bash
# A shell takes a lease of 2 s and renews it for an hour, each with `tgfs write`. Another client holds a lease of 10 s at
# that moment, and releases it 3 s later. The rank stays stopped. With trigger=0 the other client releases at once.
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
wait_until_idle
start_session
tgfs mkdir groups/tool
tgfs write groups/tool/select jobs/job/@all
run_tgfs write jobs/job/@all/ctl 'stop_for 2s'
run_tgfs write groups/tool/@all/ctl 'stop_for 10s'
run_tgfs write jobs/job/@all/ctl 'renew 1h'
expect_status 0
((!trigger)) || sleep 3
run_tgfs write groups/tool/@all/ctl release
sleep $((trigger ? 1 : 4))
expect_equal 'state of the rank 4 s after a complete `renew 1h`' T "$(get_states "${rank_pids[0]}")"
