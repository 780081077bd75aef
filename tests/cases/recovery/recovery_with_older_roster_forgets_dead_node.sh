#!/bin/bash
# A node server that has stopped a rank crashes. The front end crashes, and its roster is restored from a copy without that
# node's join. After `tgfs up`, `down` logs in to the host and resumes the rank. With trigger=0 the roster remains.
# user: root
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
use_mock_ssh
sed -i '3i if [[ $1 == n1 ]]; then MOCK_MODE=same_host; until [[ -e /tmp/case/may_log_in ]]; do sleep 0.05; done; fi' mock_ssh
start_job 1 sleep 600
tgfs up --hosts n1,n2 --network 127.0.0.0/8 &
up_pid=$!
wait_until eval 'tgfs topology 2> /dev/null | grep -q "^n2 .* up$"'
cp session/roster older_roster
touch may_log_in
wait "$up_pid"
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
front_end_pid=$(get_daemon_pid front_end)
kill -KILL "$(get_daemon_pid n1)" "$front_end_pid"
wait_until test ! -e "/proc/$front_end_pid"
((!trigger)) || cp older_roster session/roster
run_tgfs up
expect_output 'recovered session'
run_tgfs down
poll_until 2 has_states S "${rank_pids[0]}" || fail_case "the rank is still stopped after a down with status $exit_status"
