#!/bin/bash
# The front end's host loses the session directory while a rank is stopped, and `tgfs up` starts a session on the same
# hosts. The old node server does not resume the rank after the new session has confirmed a `stop`.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
use_mock_ssh same_host
start_job 1 sleep 600
wait_until_idle
options=(--hosts n1 --network 127.0.0.0/8 --orphan-timeout 5s)  # The default is 10 minutes.
start_session "${options[@]}"
run_tgfs write jobs/job/@all/ctl stop
old_pid=$(get_daemon_pid n1)
kill -KILL "$(get_daemon_pid front_end)"
((!trigger)) || rm -r "$TGFS_SESSION"
start_session "${options[@]}"
for command in resume stop; do run_tgfs write jobs/job/@all/ctl "$command"; expect_status 0; done
poll_until 20 test ! -e "/proc/$old_pid" || true
cat /tmp/tgfs-logs-*/n1.log
expect_equal 'state of the rank after a confirmed stop' T "$(get_states "${rank_pids[0]}")"
