#!/bin/bash
# `tgfs down` gives the login to a host with an unconfirmed node as much time as `tgfs up` did.
. "$CASE_COMMON"
trigger=1
use_mock_ssh same_host
((!trigger)) || sed -i '2i sleep 6' mock_ssh
start_job 1 sleep 600
wait_until_idle
start_session --hosts n1 --network 127.0.0.0/8
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
kill_daemon n1
run_tgfs down
poll_until 10 has_states S "${rank_pids[0]}" || fail_case "the rank is still stopped after down: $output"
