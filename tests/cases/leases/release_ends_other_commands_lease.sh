#!/bin/bash
# One script takes a lease of 1 h and releases it, while another lets its lease of 2 s expire. The rank then runs.
# With trigger=0 the second script releases its lease too.
# expected_failure: race
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
start_session
for command in 'stop_for 1h' 'stop_for 2s' release; do tgfs write jobs/job/@all/ctl "$command"; done
((trigger)) || tgfs write jobs/job/@all/ctl release
poll_until 3 has_states S "${rank_pids[0]}" || fail_case 'the released lease still holds the rank'
