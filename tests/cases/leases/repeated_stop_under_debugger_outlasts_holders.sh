#!/bin/bash
# A session stops a rank, gdb attaches, the session repeats its `stop`, and gdb detaches. A second session adds a `stop`.
# After both sessions have ended, the rank runs. With trigger=0 the `stop` is not repeated.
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
write_command() { TGFS_SESSION=$PWD/$1 run_tgfs write jobs/job/@all/ctl "$2"; }
write_command first stop
attach_debugger
((!trigger)) || write_command first stop
detach_debugger
write_command second stop
expect_status 0
for name in first second; do TGFS_SESSION=$PWD/$name run_tgfs down; expect_status 0; done
poll_until 3 has_states S "${rank_pids[0]}" || fail_case 'the rank is stopped without a holder'
