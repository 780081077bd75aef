#!/bin/bash
# The front end of a session with relays crashes and loses its roster. All other daemons are healthy, so a plain `tgfs up` takes
# them back. With trigger=0 the session has no relays.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
use_mock_ssh
start_session --hosts 'n[1-4]' --network 127.0.0.0/8 --fan-out $((trigger ? 2 : 32))
front_end_pid=$(get_daemon_pid front_end)
kill -KILL "$front_end_pid"
wait_until test ! -e "/proc/$front_end_pid"
rm session/roster
run_tgfs up
expect_output 'recovered session'
