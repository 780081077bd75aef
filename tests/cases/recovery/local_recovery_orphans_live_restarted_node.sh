#!/bin/bash
# The node server of a local session was restarted with `tgfsd`, has stopped a rank, and survives a front-end crash.
# After `tgfs up` and `tgfs down`, the rank runs and no daemon remains. With trigger=0 the node server is not restarted.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
start_job 1 sleep 600
wait_until_idle
start_session --listen 127.0.0.1:7000
if ((trigger)); then
  kill_daemon login
  run_command tgfsd --role node --name login --detach
  tgfs status --wait 20s > /dev/null
fi
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
front_end_pid=$(get_daemon_pid front_end)
kill -KILL "$front_end_pid"
wait_until test ! -e "/proc/$front_end_pid"
start_session --listen 127.0.0.1:7000
poll_until 2 has_states S "${rank_pids[0]}" || true  # The previous node server dials the new front end meanwhile.
run_tgfs down
poll_until 2 has_states S "${rank_pids[0]}" || fail_case "the rank is still stopped after a down with status $exit_status"
expect_equal daemons '' "$(pgrep -a tgfsd || true)"
