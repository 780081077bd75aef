#!/bin/bash
# A remote node server has stopped a rank, is restarted with `tgfsd`, and hangs. `down` logs in to its host and resumes the rank.
# With trigger=0 the launched node server hangs.
# user: root
. "$CASE_COMMON"
trigger=1
start_hosts n1
./mock_ssh n1 exec env PMI_JOBID=job PMI_RANK=0 PMI_SIZE=1 sleep 601 &
wait_until pgrep -fx "sleep 601"
rank_pid=$(pgrep -fx "sleep 601")
signal_node() { ./mock_ssh n1 kill "-$1" "$(get_daemon_pid n1)"; wait_until is_daemon_absent n1; }
restart_node() { signal_node KILL; ./mock_ssh n1 tgfsd --role node --name n1 --detach; tgfs status --wait 20s > /dev/null; }
start_session --hosts n1 --listen 127.0.0.1:7000
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
((!trigger)) || restart_node
signal_node STOP
run_tgfs down
poll_until 2 has_states S "$rank_pid" || fail_case "the rank is still stopped: $output"
