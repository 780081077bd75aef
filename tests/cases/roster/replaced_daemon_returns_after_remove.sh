#!/bin/bash
# A paused node server is replaced. Its successor dies and is removed, and the front end restarts. The restored roster
# drops removed entries with their generations, so the replaced server takes its name back.
# expected_failure: strict
. "$CASE_COMMON"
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
