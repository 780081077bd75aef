#!/bin/bash
# A lease ends while its node server is paused.
. "$CASE_COMMON"
trigger=1

start_job 1 sleep 100
wait_until_idle
start_session
run_tgfs write jobs/job/@all/ctl stop_for 2s
expect_status 0
((!trigger)) || kill -STOP "$(get_daemon_pid login)"
poll_until 12 has_states S "${rank_pids[@]}" || true
expect_equal 'state 12 s after stop_for 2s' S "$(get_settled_states "${rank_pids[@]}")"
