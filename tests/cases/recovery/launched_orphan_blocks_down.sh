#!/bin/bash
# A rank is stopped. The front end crashes and loses its directory, and `tgfs up` in another directory takes its address.
# The orphan's `stop` outlasts that session's `stop` and `down`, but not its `resume`. With trigger=0 the new session has the
# same directory, and so takes over the orphan's `stop`.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
use_mock_ssh same_host
start_job 1 sleep 600
wait_until_idle
start_session --hosts n1 --listen 127.0.0.1:7000
tgfs write jobs/job/@all/ctl stop
front_end_pid=$(get_daemon_pid front_end)
kill -KILL "$front_end_pid"
wait_until test ! -e "/proc/$front_end_pid"
rm -r session
((!trigger)) || export TGFS_SESSION=$PWD/second_session
start_session --hosts n1 --listen 127.0.0.1:7000
tgfs write jobs/job/@all/ctl stop
run_tgfs down
expect_status 0
if ((trigger)); then
  expect_equal 'state after down' T "$(get_states "${rank_pids[0]}")"
  start_session --hosts n1 --listen 127.0.0.1:7000
  for command in resume stop; do tgfs write jobs/job/@all/ctl "$command"; done
  run_tgfs down
fi
poll_until 2 has_states S "${rank_pids[0]}" || fail_case "the rank is still stopped after a down with status $exit_status"
