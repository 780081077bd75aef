#!/bin/bash
# A group has a lease, gdb attaches, and another client of the session issues `stop`. The rank never runs, so `renew` is `ok`.
# With trigger=0 there is no debugger.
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
run_tgfs mkdir groups/snapshot
run_tgfs write groups/snapshot/select jobs/job/@all
run_tgfs write groups/snapshot/@all/ctl 'stop_for 1h'
expect_status 0
((!trigger)) || attach_debugger
run_tgfs write jobs/job/@all/ctl stop
run_tgfs write groups/snapshot/@all/ctl 'renew 1h'
expect_status 0
