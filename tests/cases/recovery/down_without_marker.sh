#!/bin/bash
# `tgfs down` ends a running session whose file `.tgfs-session` was deleted.
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
wait_until_idle
start_session
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
((!trigger)) || rm session/.tgfs-session
run_tgfs down
expect_equal 'state of the rank after down' S "$(get_settled_states "${rank_pids[0]}")"
start_session
