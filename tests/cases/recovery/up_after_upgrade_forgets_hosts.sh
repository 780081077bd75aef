#!/bin/bash
# The directory has a crashed session whose roster has the format of an earlier release. After `tgfs up` with the same
# hosts, results name a host that is offline, and `down` does not take that host as clean.
. "$CASE_COMMON"
trigger=1
use_mock_ssh same_host
sed -i '2i [[ $* != *" n2 "* ]] || exit 255' mock_ssh
run_tgfs up --hosts n1,n2 --network 127.0.0.0/8
expect_status 3
kill -KILL "$(get_daemon_pid front_end)" "$(get_daemon_pid n1)"
((!trigger)) || echo 'tgfs roster 3' > session/roster
run_tgfs up --hosts n1,n2 --network 127.0.0.0/8
expect_status 3
run_tgfs read nodes/@all/system/version
expect_status 3
expect_output n2
run_tgfs down
((!trigger)) || expect_output 'no confirmation from n2'
