#!/bin/bash
# A rank rests in gdb's stop and gets a lease of an hour. Another session resumes it, which ends every lease, so the rank runs
# after gdb's detach. With trigger=0 the same session resumes it.
# packages: gdb
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
start_session
gdb -q -batch -p "${rank_pids[0]}" -ex 'shell touch attached; until [ -e finished ]; do sleep 0.05; done' > /dev/null 2>&1 &
debugger_pid=$!
wait_until has_files 1 attached
run_tgfs write jobs/job/@all/ctl stop_for 1h
session_options=()
if ((trigger)); then session_options=(--session "$PWD/second"); start_session "${session_options[@]}"; fi
run_tgfs write "${session_options[@]}" jobs/job/@all/ctl resume
expect_status 0
has_lease_ended() { run_tgfs write jobs/job/@all/ctl renew 1s; has_output ENOLCK; }
poll_until 20 has_lease_ended || fail_case 'the lease has outlasted the resume'
touch finished
wait "$debugger_pid"
if poll_until 1 has_states T "${rank_pids[0]}"; then
  poll_until 2 has_states S "${rank_pids[0]}" || fail_case 'the rank is stopped for a lease that resume has ended'
fi
