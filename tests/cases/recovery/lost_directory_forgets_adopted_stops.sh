#!/bin/bash
# A local session's node server has stopped a rank, and is restarted with `tgfsd`. All daemons crash, and the session directory
# is deleted. A new session at that path is another session, so its `down` leaves the rank stopped, but its
# `resume` ends the stop for good. With trigger=0 the node server is not restarted.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
start_job 1 sleep 600
wait_until_idle
start_session
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
kill_daemon login
if ((trigger)); then
  run_command tgfsd --role node --name login --detach
  tgfs status --wait 20s > /dev/null
  kill_daemon login
fi
front_end_pid=$(get_daemon_pid front_end)
kill -KILL "$front_end_pid"
wait_until test ! -e "/proc/$front_end_pid"
rm -r session
start_session
run_tgfs down
expect_equal "state after the new session's down" T "$(get_states "${rank_pids[0]}")"
start_session
for command in resume stop; do tgfs write jobs/job/@all/ctl "$command"; done
run_tgfs down
poll_until 2 has_states S "${rank_pids[0]}" || fail_case "the rank is still stopped after a down with status $exit_status"
