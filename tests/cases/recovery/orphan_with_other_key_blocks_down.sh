#!/bin/bash
# A rank is stopped. The front end crashes and loses its directory, and a session with a new key and node server takes its
# address. That session's `stop` and `down` leave the rank running. With trigger=0 the first node server is killed too.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
start_job 1 sleep 600
wait_until_idle
start_session_and_stop_rank() {
  start_session --front-end-only --hosts n1 --listen 127.0.0.1:7000
  run_command tgfsd --role node --name n1 --join 127.0.0.1:7000 --key-file session/key --detach
  tgfs status --wait 20s > /dev/null
  poll_until 2 test ! -e "/proc/${orphan_pid:-0}" || true
  run_tgfs write jobs/job/@all/ctl stop
  expect_status 0
}
start_session_and_stop_rank
orphan_pid=$(get_daemon_pid n1)
front_end_pid=$(get_daemon_pid front_end)
kill -KILL "$front_end_pid"
((trigger)) || kill -KILL "$orphan_pid"
wait_until test ! -e "/proc/$front_end_pid"
rm -r session
start_session_and_stop_rank
run_tgfs down
poll_until 2 has_states S "${rank_pids[0]}" || fail_case "the rank is still stopped after a down with status $exit_status"
