#!/bin/bash
# `tgfs down` of a running session of 0.3.0 waits for a paused node server, and is interrupted. A further `down` ends that
# node server and resumes its rank, although the front end of 0.3.0 has deleted `address` and `roster`.
. "$CASE_COMMON"
trigger=1
use_mock_ssh same_host
start_job 1 sleep 600
wait_until_idle
start_session --hosts n1 --network 127.0.0.0/8
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
kill -STOP "$(get_daemon_pid n1)"
((!trigger)) || echo 'tgfs roster 3' > session/roster
sed -i '2i [[ -e /tmp/case/is_login_allowed ]] || { touch /tmp/case/is_logging_in; exec sleep 600; }' mock_ssh
tgfs down &
down_pid=$!
wait_until test -e is_logging_in
kill -KILL "$down_pid"
wait "$down_pid" || true
((!trigger)) || rm -f session/{address,roster,shutdown_record}
touch is_login_allowed
run_tgfs down
poll_until 2 has_states S "${rank_pids[0]}" || fail_case "the rank is still stopped after a down with status $exit_status"
