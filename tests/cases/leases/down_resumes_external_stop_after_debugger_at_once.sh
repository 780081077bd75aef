#!/bin/bash
# A `stop` under gdb takes effect at the detach. Another program then sends SIGSTOP, so `down` leaves the rank stopped.
# With trigger=0 the `stop` follows the detach.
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
detach_debugger
((trigger)) || write_command first stop
wait_until has_states T "${rank_pids[0]}"
wait_until_idle
kill -STOP "${rank_pids[0]}"
TGFS_SESSION=$PWD/first run_tgfs down
expect_equal 'state after down' T "$(get_states "${rank_pids[0]}")"
