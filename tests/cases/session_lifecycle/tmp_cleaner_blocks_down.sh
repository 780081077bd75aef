#!/bin/bash
# A session outlives the age limit of a cleaner of /tmp that removes only regular files, as `find -type f -mtime +N
# -delete` does. The session must then go on or end, so that after `tgfs down` the stopped rank runs.
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
start_session
tgfs write jobs/job/@all/ctl stop
if ((trigger)); then find "$TGFS_SESSION" -type f -delete; else find "$TGFS_SESSION" -mindepth 1 -delete; fi
sleep 4
run_tgfs down
poll_until 3 has_states S "${rank_pids[0]}" ||
  fail_case "the rank is still stopped after down exited with status $exit_status and the output '$output'"
