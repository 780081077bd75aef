#!/bin/bash
# A rank ignores SIGTTOU. `signal TTOU` during a lease of 1 s does not keep the rank stopped after the lease.
. "$CASE_COMMON"
trigger=1
start_job 1 sh -c 'trap "" TTOU USR1; exec sleep 600'
wait_until_idle
start_session
run_tgfs write jobs/job/@all/ctl 'stop_for 1s'
signal_name=USR1
((!trigger)) || signal_name=TTOU
run_tgfs write jobs/job/@all/ctl "signal $signal_name"
poll_until 3 has_states S "${rank_pids[0]}" || fail_case 'the rank is still stopped 2 s after the end of its lease'
