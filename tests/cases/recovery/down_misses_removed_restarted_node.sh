#!/bin/bash
# A local session's node server has stopped a rank, is restarted with `tgfsd`, crashes and is removed. `down` resumes the rank.
# With trigger=0 the node server is not restarted.
. "$CASE_COMMON"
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
run_tgfs remove login
run_tgfs down
poll_until 2 has_states S "${rank_pids[0]}" || fail_case "the rank is still stopped: $output"
