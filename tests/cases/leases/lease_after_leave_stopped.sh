#!/bin/bash
# `tgfs down --leave-stopped` does not turn a lease into a permanent stop.
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
wait_until_idle
start_session
run_tgfs write jobs/job/@all/ctl 'stop_for 2s'
expect_status 0
((!trigger)) || run_tgfs down --leave-stopped
poll_until 8 has_states S "${rank_pids[0]}" || fail_case 'the rank is still stopped 8 s after stop_for 2s'
