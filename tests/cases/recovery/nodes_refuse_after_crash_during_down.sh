#!/bin/bash
# The front end and `tgfs down` are killed while the shutdown waits for a paused node. Under the next front end, each
# node either exits or serves requests.
. "$CASE_COMMON"
trigger=1
tgfsd --role front_end --detach
tgfsd --role simulation --simulate 4 --detach
tgfs status --wait 10s > /dev/null
front_end_pid=$(get_daemon_pid front_end)
node_pid=$(get_daemon_pid sim3)
kill -STOP "$node_pid"
if ((trigger)); then tgfs down & else sleep 10 & fi
command_pid=$!
sleep 0.5
kill -KILL "$command_pid" "$front_end_pid"
kill -CONT "$node_pid"
sleep 0.3
tgfsd --role front_end --detach
sleep 12
run_tgfs status
((exit_status == 0 || !trigger)) || exit 0
run_tgfs read jobs/sim/@all:filter=count/status
expect_output '^complete'
