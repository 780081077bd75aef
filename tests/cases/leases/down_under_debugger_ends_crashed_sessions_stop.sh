#!/bin/bash
# A session stops a rank, gdb attaches, and the node server crashes. A second session issues `stop` and ends. The first
# session's `stop` still holds after the detach. With trigger=0 there is no debugger.
# packages: gdb
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
for name in first second; do TGFS_SESSION=$PWD/$name start_session; done
attach_debugger() {
  gdb -q -batch -p "${rank_pids[0]}" -ex "shell touch attached; until [ -e finished ]; do sleep 0.05; done" > /dev/null 2>&1 &
  wait_until has_files 1 attached
}
detach_debugger() { touch finished; wait_until is_untraced "${rank_pids[0]}"; wait_until_idle; }
TGFS_SESSION=$PWD/first tgfs write jobs/job/@all/ctl stop
((!trigger)) || attach_debugger
TGFS_SESSION=$PWD/first kill_daemon login
TGFS_SESSION=$PWD/second run_tgfs write jobs/job/@all/ctl stop
TGFS_SESSION=$PWD/second run_tgfs down
detach_debugger
expect_equal 'state after the detach' T "$(get_states "${rank_pids[0]}")"
