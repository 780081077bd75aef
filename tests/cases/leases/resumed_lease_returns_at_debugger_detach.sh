#!/bin/bash
# A rank rests in gdb's stop. It gets a lease of an hour, which `resume` ends. `tgfs stacks --stop` then takes and releases
# its own lease. No lease is left, so the rank runs after gdb's detach. With trigger=0 there is no lease of an hour.
# packages: gdb
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
start_session
gdb -q -batch -p "${rank_pids[0]}" -ex 'shell touch attached; until [ -e finished ]; do sleep 0.05; done' > /dev/null 2>&1 &
debugger_pid=$!
wait_until has_files 1 attached
((!trigger)) || run_tgfs write jobs/job/@all/ctl stop_for 1h
run_tgfs write jobs/job/@all/ctl resume
expect_status 0
run_tgfs stacks job --stop
touch finished
wait "$debugger_pid"
if poll_until 1 has_states T "${rank_pids[0]}"; then
  poll_until 2 has_states S "${rank_pids[0]}" || fail_case 'the rank is stopped for a lease that resume has ended'
fi
