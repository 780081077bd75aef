#!/bin/bash
# A `tgfs down` that waits for a login does not damage the session of a concurrent `tgfs up`.
# packages: procps
. "$CASE_COMMON"
trigger=1
use_mock_ssh same_host
sed -i '2i ! rm slow_login 2> /dev/null || sleep 4' mock_ssh
start_job 1 sleep 600
wait_until_idle
start_session --hosts n1 --network 127.0.0.0/8
touch slow_login
tgfs down &
down_pid=$!
if ((trigger)); then wait_until test ! -e slow_login; else wait "$down_pid"; fi
run_tgfs up --hosts n2 --network 127.0.0.0/8
((exit_status == 0)) || exit 0  # A refusal is acceptable.
run_tgfs write jobs/job/@all/ctl stop
wait "$down_pid" || true
run_tgfs topology
run_tgfs down
sleep 1
expect_equal 'daemon count and state of the rank after down' '0 S' "$(pgrep -cx tgfsd || true) $(get_settled_states "${rank_pids[0]}")"
