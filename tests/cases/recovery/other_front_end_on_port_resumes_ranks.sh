#!/bin/bash
# After a front-end crash, a session with another key briefly listens on its port. That unauthenticated peer must not end
# the node servers before --orphan-timeout: the rank stays stopped, and `tgfs up` takes the daemons back.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
use_mock_ssh same_host
start_job 1 sleep 600
wait_until_idle
start_session --hosts n1 --listen 127.0.0.1:7000
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
front_end_pid=$(get_daemon_pid front_end)
kill -KILL "$front_end_pid"
wait_until test ! -e "/proc/$front_end_pid"
start_session --session other_session --front-end-only --listen "127.0.0.1:$((trigger ? 7000 : 7001))"
! poll_until 4 has_states S "${rank_pids[0]}" || fail_case 'the rank was resumed without a resume or down'
run_tgfs down --session other_session
start_session
expect_output 'recovered session'
