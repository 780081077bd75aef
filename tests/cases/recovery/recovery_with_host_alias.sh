#!/bin/bash
# After a front-end crash, `tgfs up` with the same options continues the session, also if two names reach one host.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
use_mock_ssh same_host
hosts=n1
((!trigger)) || hosts=n1,n2
start_session --hosts "$hosts" --network 127.0.0.0/8
kill -KILL "$(get_daemon_pid front_end)"
run_tgfs up --hosts "$hosts" --network 127.0.0.0/8
expect_status 0
expect_output '^recovered'
