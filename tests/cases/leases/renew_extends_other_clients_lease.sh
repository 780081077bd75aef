#!/bin/bash
# A shell takes a lease of 3 s and renews it for an hour, each with `tgfs write`. Another client holds a shorter lease at
# that moment, as `tgfs stacks --stop` does, and then releases it. The rank stays stopped after the first 3 s.
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
wait_until_idle
start_session
tgfs mkdir groups/tool
tgfs write groups/tool/select jobs/job/@all
run_tgfs write jobs/job/@all/ctl 'stop_for 3s'
((!trigger)) || run_tgfs write groups/tool/@all/ctl 'stop_for 2s'
run_tgfs write jobs/job/@all/ctl 'renew 1h'
expect_status 0
((!trigger)) || run_tgfs write groups/tool/@all/ctl release
sleep 4
expect_equal 'state of the rank 4 s after a complete `renew 1h`' T "$(get_states "${rank_pids[0]}")"
