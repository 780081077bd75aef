#!/bin/bash
# A node server that was started by hand stops a rank, and crashes with its front end, which loses its roster. After `tgfs up`,
# `down` resumes the rank, or names the node and exits with status 3. With trigger=0 the roster remains.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
(umask 077; printf '%064d\n' 1 > key)
start_job 1 sleep 600
wait_until_idle
start_session --front-end-only --hosts n1 --listen 127.0.0.1:7100 --key-file key
tgfsd --role node --name n1 --join 127.0.0.1:7100 --key-file key --detach
tgfs status --wait 10s > /dev/null
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
wait_until grep -qaF "$(get_daemon_field n1 address)" session/roster
front_end_pid=$(get_daemon_pid front_end)
kill -KILL "$(get_daemon_pid n1)" "$front_end_pid"
wait_until test ! -e "/proc/$front_end_pid"
((!trigger)) || rm session/roster
run_tgfs up
expect_output 'recovered session'
run_tgfs down
((exit_status == 3)) || poll_until 1 has_states S "${rank_pids[0]}" ||
  fail_case "the rank is still stopped after a down with status $exit_status"
