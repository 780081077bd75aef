#!/bin/bash
# After the directory of a crashed session was moved, `tgfs down` resumes the rank.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
start_job 1 sleep 600
wait_until_idle
start_session
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
kill -KILL "$(get_daemon_pid front_end)" "$(get_daemon_pid login)"
if ((trigger)); then
  mv session moved_session
  export TGFS_SESSION=$PWD/moved_session
fi
run_tgfs down
expect_equal 'state of the rank after down' S "$(get_settled_states "${rank_pids[0]}")"
