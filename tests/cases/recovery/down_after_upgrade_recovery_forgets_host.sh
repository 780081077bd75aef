#!/bin/bash
# `tgfs up` has tried to recover a crashed session whose roster has the format of an earlier release. If `down` then cannot
# log in to a host, that host stays pending, and a further `down` resumes its stopped rank. trigger=0 omits the `up`.
. "$CASE_COMMON"
trigger=1
use_mock_ssh same_host
sed -i '2i [[ ! -e /tmp/case/is_login_refused ]] || exit 255' mock_ssh
start_job 1 sleep 600
wait_until_idle
start_session --hosts n1 --network 127.0.0.0/8
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
kill -KILL "$(get_daemon_pid front_end)"
echo 'tgfs roster 3' > session/roster
((!trigger)) || run_tgfs up
touch is_login_refused
run_tgfs down
rm is_login_refused
run_tgfs down
expect_status 0
poll_until 3 has_states S "${rank_pids[0]}" || fail_case 'the rank is still stopped after a down with exit status 0'
