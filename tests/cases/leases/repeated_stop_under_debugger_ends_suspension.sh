#!/bin/bash
# A session stops a rank, gdb attaches, the session repeats its `stop`, and gdb detaches. Another program then sends SIGSTOP.
# `down` leaves the rank stopped. With trigger=0 the `stop` is not repeated.
# packages: gdb
trigger=1
. "$CASE_COMMON"
attach_debugger() {
  gdb -q -batch -p "${rank_pids[0]}" -ex 'shell touch attached; until [ -e finished ]; do sleep 0.05; done' > /dev/null 2>&1 &
  debugger_pid=$!
  wait_until has_files 1 attached
}
detach_debugger() { touch finished; wait "$debugger_pid"; }
start_job 1 sleep 600
start_session
run_tgfs write jobs/job/@all/ctl stop
attach_debugger
((!trigger)) || run_tgfs write jobs/job/@all/ctl stop
detach_debugger
wait_until has_states T "${rank_pids[0]}"
kill -STOP "${rank_pids[0]}"
run_tgfs down
expect_equal 'state of the rank' T "$(get_states "${rank_pids[0]}")"
