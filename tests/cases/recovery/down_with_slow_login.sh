#!/bin/bash
# A login takes 6 s, which `tgfs up` accepts with its default --timeout. `tgfs down` has a fixed 5 s for all logins, so
# it does not resume the rank of a killed node server on a reachable host. It also deletes the host list, so a second
# `down` does nothing.
# expected_failure: strict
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
