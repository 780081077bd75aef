#!/bin/bash
# Under gdb, one session issues `stop`, and another `resume` and then `stop_for`. The first node server is paused from before
# the `resume` until after the detach. The rank is stopped during its lease. With trigger=0 there is no pause.
# packages: gdb
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
for name in first second; do TGFS_SESSION=$PWD/$name start_session; done
write_command() { TGFS_SESSION=$PWD/$1 run_tgfs write jobs/job/@all/ctl "$2"; }
gdb -q -batch -p "${rank_pids[0]}" -ex 'shell touch attached; until [ -e finished ]; do sleep 0.05; done' > /dev/null 2>&1 &
debugger_pid=$!
wait_until has_files 1 attached
write_command first stop
server_pid=$(TGFS_SESSION=$PWD/first get_daemon_pid login)
((!trigger)) || { kill -STOP "$server_pid"; wait_until has_states T "$server_pid"; }
write_command second resume
((trigger)) || wait_until has_no_hold "$server_pid" "${rank_pids[0]}"
write_command second 'stop_for 1h'
expect_status 0
touch finished
wait "$debugger_pid"
wait_until_idle
kill -CONT "$server_pid"
poll_until 3 has_states T "${rank_pids[0]}" || fail_case 'the rank runs during its confirmed lease'
