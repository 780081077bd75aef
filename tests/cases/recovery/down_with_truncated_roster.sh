#!/bin/bash
# Without a front end and with an empty roster, `tgfs down` logs in to each host of the launch and resumes its ranks.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
use_mock_ssh same_host
start_job 1 sleep 600
wait_until_idle
start_session --hosts n1 --network 127.0.0.0/8
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
kill -KILL "$(get_daemon_pid front_end)"
((!trigger)) || : > "$TGFS_SESSION/roster"
run_tgfs down
poll_until 5 has_states S "${rank_pids[0]}" ||
  fail_case "the rank is still stopped after down exited with status $exit_status"
