#!/bin/bash
# A second `tgfs down` finishes the logins of an interrupted one.
. "$CASE_COMMON"
trigger=1
use_mock_ssh same_host
sed -i '2i [[ ! -e slow_login ]] || { touch login_started; sleep 2; }' mock_ssh
start_job 1 sleep 600
wait_until_idle
start_session --hosts n1 --network 127.0.0.0/8
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
kill_daemon n1
touch slow_login
if ((trigger)); then
  env --default-signal=INT tgfs down &
  down_pid=$!
  wait_until test -e login_started
  kill -INT "$down_pid"
  wait "$down_pid" || true
fi
run_tgfs down
poll_until 5 has_states S "${rank_pids[0]}" ||
  fail_case "the rank is still stopped after down exited with status $exit_status and the output '$output'"
