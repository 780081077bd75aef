#!/bin/bash
# A directory above a running session has become writable for others. `tgfs down` still resumes the rank, also
# after a front-end crash, because the session directory itself is private. `tgfs up` refuses the directory.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
start_job 1 sleep 600
wait_until_idle
mkdir project
export TGFS_SESSION=$PWD/project/session
for should_crash in 0 1; do
  chmod 755 project
  start_session
  run_tgfs write jobs/job/@all/ctl stop
  expect_status 0
  ((!should_crash)) || kill -KILL "$(get_daemon_pid front_end)"
  ((!trigger)) || chmod 777 project
  run_tgfs down
  expect_status 0
  expect_equal 'state of the rank after down' S "$(get_settled_states "${rank_pids[0]}")"
done
run_tgfs up
expect_status "$trigger"
