#!/bin/bash
# `stop_for 60s` is confirmed for a rank that rests in gdb's stop. After gdb has detached, the rank stays stopped, as it
# does after `stop`. With trigger=0 the lease precedes gdb.
# packages: gdb
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
start_session
((trigger)) || run_tgfs write jobs/job/@all/ctl stop_for 60s
gdb -q -batch -p "${rank_pids[0]}" -ex 'shell touch attached; until [ -e leased ]; do sleep 0.05; done' > /dev/null 2>&1 &
debugger_pid=$!
wait_until has_files 1 attached
((!trigger)) || run_tgfs write jobs/job/@all/ctl stop_for 60s
expect_status 0
touch leased
wait "$debugger_pid"
poll_until 20 has_states T "${rank_pids[0]}" || fail_case 'the rank runs during its confirmed lease'
run_tgfs write jobs/job/@all/ctl release
expect_status 0
wait_until has_states S "${rank_pids[0]}"
