#!/bin/bash
# A replaced node server does not take its name back after its successor is removed and the front end restarts.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
start_session --simulate 2
old_pid=$(get_daemon_pid sim1)
pause_daemon sim1
tgfsd --role simulation --simulate 2 --daemons sim1 --detach
tgfs status --wait 10s > /dev/null
kill_daemon sim1
((!trigger)) || run_tgfs remove sim1
kill -KILL "$(get_daemon_pid front_end)"
run_tgfs up
kill -CONT "$old_pid"
poll_until 15 test ! -e "/proc/$old_pid" || true
run_tgfs topology
reject_output " $old_pid .* up$"
