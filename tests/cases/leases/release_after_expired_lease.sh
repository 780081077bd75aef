#!/bin/bash
# A `stop_for 1s` overlaps a lease of an hour. After its expiry, the `release` of the longer lease resumes the rank.
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
wait_until_idle
start_session
run_tgfs write jobs/job/@all/ctl 'stop_for 1h'
expect_status 0
((!trigger)) || run_tgfs write jobs/job/@all/ctl 'stop_for 1s'
sleep 3
run_tgfs write jobs/job/@all/ctl release
expect_status 0
poll_until 10 has_states S "${rank_pids[0]}" || fail_case 'the rank is stopped although one lease has expired and the other was released'
