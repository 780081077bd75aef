#!/bin/bash
# A shell takes a lease of an hour and releases it, each with `tgfs write`. Another client has a lease of 2 s, which it lets
# expire. The rank then runs. With trigger=0 there is no other lease.
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
wait_until_idle
start_session
tgfs mkdir groups/tool
tgfs write groups/tool/select jobs/job/@all
run_tgfs write jobs/job/@all/ctl 'stop_for 1h'
((!trigger)) || run_tgfs write groups/tool/@all/ctl 'stop_for 2s'
run_tgfs write jobs/job/@all/ctl release
expect_status 0
poll_until 4 has_states S "${rank_pids[0]}" || fail_case 'the rank is stopped after the release and the expiry'
