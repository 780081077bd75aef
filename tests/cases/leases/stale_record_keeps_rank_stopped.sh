#!/bin/bash
# A session stops a rank and crashes, and another program resumes the rank. A second session stops it and crashes too.
# Its `down` resumes the rank, although the first session's record remains. With trigger=0 the first stops nothing.
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
wait_until_idle
for name in first second; do
  export TGFS_SESSION=$PWD/$name
  kill -CONT "${rank_pids[0]}"
  start_session
  if ((trigger)) || [[ $name == second ]]; then run_tgfs write jobs/job/@all/ctl stop; fi
  expect_status 0
  kill_daemon login
done
run_tgfs down
poll_until 20 has_states S "${rank_pids[0]}" || fail_case 'the rank is stopped after down'
