#!/bin/bash
# A node server that has stopped a rank crashes. The front end crashes and loses its roster, and `tgfs up` recovers the other
# node. `down` logs in to the first host and resumes the rank. With trigger=0 the roster remains.
# user: root
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
start_hosts n1 n2
./mock_ssh n1 exec env PMI_JOBID=job PMI_RANK=0 PMI_SIZE=1 sleep 601 &
wait_until pgrep -fx 'sleep 601'
start_session --hosts n1,n2 --network 127.0.0.0/8
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
./mock_ssh n1 kill -KILL "$(get_daemon_pid n1)"
front_end_pid=$(get_daemon_pid front_end)
kill -KILL "$front_end_pid"
wait_until test ! -e "/proc/$front_end_pid"
((!trigger)) || rm session/roster
run_tgfs up
expect_output 'recovered session'
run_tgfs down
poll_until 2 has_states S "$(pgrep -fx 'sleep 601')" || fail_case "the rank is still stopped after a down with status $exit_status"
