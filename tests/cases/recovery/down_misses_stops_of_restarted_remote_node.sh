#!/bin/bash
# In an ssh session, a node server on another host was restarted with `tgfsd`, stops a rank and crashes too.
# `tgfs down` logs in to that host and resumes the rank. With trigger=0 the launched node server stops the rank.
# user: root
. "$CASE_COMMON"
trigger=1
use_mock_ssh same_host
start_job 1 sleep 600
wait_until_idle
start_session --hosts n1 --network 127.0.0.0/8
if ((trigger)); then
  kill_daemon n1
  run_command unshare --uts sh -c 'hostname n1; exec tgfsd --role node --detach'
  run_tgfs status --wait 20s
  expect_status 0
fi
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
kill_daemon n1
run_tgfs down
run_tgfs down
poll_until 2 has_states S "${rank_pids[0]}" || fail_case "the rank is still stopped after a down with status $exit_status"
