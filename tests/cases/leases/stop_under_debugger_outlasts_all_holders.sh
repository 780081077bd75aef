#!/bin/bash
# A rank has a lease, and gdb attaches. A second session issues `stop` and ends. After the release and the detach, no holder is
# left, so the rank runs. While its session lasts, such a `stop` outlasts both. With trigger=0 the second session has no `stop`.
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
write_command first 'stop_for 1h'
attach_debugger
((!trigger)) || write_command second stop
TGFS_SESSION=$PWD/second run_tgfs down
write_command first release
detach_debugger
poll_until 3 has_states S "${rank_pids[0]}" || fail_case 'the rank is stopped without a holder'
write_command first 'stop_for 1h'
attach_debugger
write_command first stop
write_command first release
detach_debugger
poll_until 3 has_states T "${rank_pids[0]}" || fail_case 'the rank is not in the state T'
TGFS_SESSION=$PWD/first run_tgfs down
poll_until 3 has_states S "${rank_pids[0]}" || fail_case 'the rank is not in the state S'
