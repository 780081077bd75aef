#!/bin/bash
# A node server that `tgfs up` launched has stopped a rank, crashes, and is restarted with `tgfsd`. The new one takes over
# that stop, so `down` resumes the rank, also if a login takes 6 s. With trigger=0 the node server is not restarted.
. "$CASE_COMMON"
trigger=1
use_mock_ssh same_host
start_job 1 sleep 600
wait_until_idle
start_session --hosts n1 --network 127.0.0.0/8
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
kill_daemon n1
if ((trigger)); then
  run_command tgfsd --role node --name n1 --detach
  run_tgfs status --wait 20s
  expect_status 0
fi
sed -i '2i sleep 6' mock_ssh
run_tgfs down
poll_until 2 has_states S "${rank_pids[0]}" || fail_case "the rank is still stopped after a down with status $exit_status"
