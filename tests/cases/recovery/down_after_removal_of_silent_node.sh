#!/bin/bash
# A removed node server that is silent during `tgfs down` ends when it is reachable again.
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
wait_until_idle
start_session --front-end-only --hosts n1 --listen 127.0.0.1:7000
tgfsd --role node --name n1 --join 127.0.0.1:7000 --key-file "$TGFS_SESSION/key" --detach
tgfs status --wait 10s > /dev/null
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
node_pid=$(get_daemon_pid n1)
pause_daemon n1
((!trigger)) || run_tgfs remove n1
sleep 15  # The front end closes its link to a removed node.
run_tgfs down
kill -CONT "$node_pid"
poll_until 15 test ! -e "/proc/$node_pid" ||
  fail_case "the node server runs 15 s after its recovery, and its rank has the state $(get_states "${rank_pids[0]}")"
