#!/bin/bash
# Under gdb, one session issues `stop`, and another `resume` and then `stop_for`. The rank is stopped after the detach.
# With trigger=0 there is no `stop`.
# packages: gdb
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
for name in first second; do TGFS_SESSION=$PWD/$name start_session; done
write_command() { TGFS_SESSION=$PWD/$1 run_tgfs write jobs/job/@all/ctl "$2"; }
attach_debugger() {
  rm -f attached finished
  gdb -q -batch -p "${rank_pids[0]}" -ex 'shell touch attached; until [ -e finished ]; do sleep 0.05; done' > /dev/null 2>&1 &
  debugger_pid=$!
  wait_until has_files 1 attached
}
detach_debugger() { touch finished; wait "$debugger_pid"; }
attach_debugger
((!trigger)) || write_command first stop
write_command second resume
write_command second 'stop_for 1h'
expect_status 0
detach_debugger
poll_until 3 has_states T "${rank_pids[0]}" || fail_case 'the rank runs during its confirmed lease'
