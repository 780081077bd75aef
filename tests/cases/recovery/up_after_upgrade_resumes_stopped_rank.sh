#!/bin/bash
# A session whose roster has the format of an earlier release has stopped a rank, and loses only its front end. `tgfs up`
# replaces the node server, which would resume the rank on meeting the new front end. With trigger=0 it has crashed too.
. "$CASE_COMMON"
trigger=1
use_mock_ssh same_host
start_job 1 sleep 600
wait_until_idle
start_session --hosts n1 --network 127.0.0.0/8
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
old_pid=$(get_daemon_pid n1)
kill -KILL "$(get_daemon_pid front_end)"
((trigger)) || kill -KILL "$old_pid"
echo 'tgfs roster 3' > session/roster
# A recovery that cannot log in starts no front end.
sed -i '2i [[ ! -e /tmp/case/is_login_refused ]] || exit 255' mock_ssh
touch is_login_refused
run_tgfs up --hosts n1 --network 127.0.0.0/8
expect_status 1
expect_output 'cannot log in'
rm is_login_refused
start_session --hosts n1 --network 127.0.0.0/8
[[ $(get_daemon_pid n1) != "$old_pid" ]] || fail_case 'the old node server has met the new front end'
expect_equal 'state of the rank after the recovery' T "$(get_states "${rank_pids[0]}")"
run_tgfs down
wait_until has_states S "${rank_pids[0]}"
