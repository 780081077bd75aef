#!/bin/bash
# `tgfs remove` of a live node is refused, and so changes nothing. The front end later crashes and loses its roster, and `down`
# cannot log in to the host. The host stays pending, and a further `down` resumes its rank. trigger=0 omits `tgfs remove`.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
use_mock_ssh same_host
sed -i '2i [[ ! -e /tmp/case/is_login_refused ]] || exit 255' mock_ssh
start_job 1 sleep 600
wait_until_idle
start_session --hosts n1 --network 127.0.0.0/8
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
((!trigger)) || { run_tgfs remove n1; expect_output 'cannot be removed'; }
front_end_pid=$(get_daemon_pid front_end)
kill -KILL "$(get_daemon_pid n1)" "$front_end_pid"
wait_until test ! -e "/proc/$front_end_pid"
rm session/roster
touch is_login_refused
run_tgfs down
rm is_login_refused
run_tgfs down
poll_until 2 has_states S "${rank_pids[0]}" || fail_case "the rank is still stopped after a down with status $exit_status"
