#!/bin/bash
# gdb holds a rank. A session issues `resume` and then `stop_for`, and a second session issues `resume`. That ends the lease,
# so the rank runs after the detach. With trigger=0 the first `resume` is omitted.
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
for name in first second; do TGFS_SESSION=$PWD/$name start_session; done
write_command() { TGFS_SESSION=$PWD/$1 run_tgfs write jobs/job/@all/ctl "$2"; expect_status 0; }
attach_debugger
((!trigger)) || write_command first resume
write_command first 'stop_for 1h'
write_command second resume
detach_debugger
! poll_until 1 has_states T "${rank_pids[0]}" || fail_case 'the rank is stopped after a confirmed resume'
