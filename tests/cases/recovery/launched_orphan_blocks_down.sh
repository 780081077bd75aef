#!/bin/bash
# A rank is stopped. The front end crashes and loses its directory, and `tgfs up` in another directory takes its address.
# That session's `stop` and `down` leave the rank running. With trigger=0 the new session has the same directory.
. "$CASE_COMMON"
trigger=1
use_mock_ssh same_host
start_job 1 sleep 600
wait_until_idle
start_session --hosts n1 --listen 127.0.0.1:7000
tgfs write jobs/job/@all/ctl stop
orphan_pid=$(get_daemon_pid n1)
front_end_pid=$(get_daemon_pid front_end)
kill -KILL "$front_end_pid"
wait_until test ! -e "/proc/$front_end_pid"
rm -r session
((!trigger)) || export TGFS_SESSION=$PWD/second_session
start_session --hosts n1 --listen 127.0.0.1:7000
poll_until 3 test ! -e "/proc/$orphan_pid" || true
tgfs write jobs/job/@all/ctl stop
run_tgfs down
poll_until 2 has_states S "${rank_pids[0]}" || fail_case "the rank is still stopped after a down with status $exit_status"
