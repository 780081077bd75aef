#!/bin/bash
# In a local session, a node server that was restarted with `tgfsd` stops a rank. It crashes together with the front end.
# After `tgfs up`, `tgfs down` resumes the rank. With trigger=0 the launched node server stops the rank.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
start_job 1 sleep 600
wait_until_idle
start_session
if ((trigger)); then
  kill_daemon login
  run_command tgfsd --role node --detach
  run_tgfs status --wait 20s
fi
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
kill -KILL "$(get_daemon_pid login)" "$(get_daemon_pid front_end)"
start_session
run_tgfs down
poll_until 2 has_states S "${rank_pids[0]}" || fail_case "the rank is still stopped after a down with status $exit_status"
