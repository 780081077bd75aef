#!/bin/bash
# `tgfs down` keeps the state of a session while a host with a killed node server refuses logins. A further `down`
# resumes the rank, and `tgfs remove` lets a new session start without the host.
. "$CASE_COMMON"
use_mock_ssh same_host
sed -i '2i [[ ! -e is_unreachable ]] || exit 255' mock_ssh
start_job 1 sleep 600
wait_until_idle
lose_host() {
  start_session --hosts n1 --network 127.0.0.0/8
  run_tgfs write jobs/job/@all/ctl stop
  expect_status 0
  kill_daemon n1
  touch is_unreachable
  for _ in 1 2; do
    run_tgfs down
    expect_status 3
  done
  run_tgfs up
  expect_status 1
  expect_output "tgfs remove 'n1'"
}
lose_host
rm is_unreachable
run_tgfs down
expect_status 0
poll_until 10 has_states S "${rank_pids[0]}" || fail_case 'the rank is still stopped'
lose_host
run_tgfs remove n1
expect_status 0
start_session
