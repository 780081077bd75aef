#!/bin/bash
# A remote node server has stopped a rank. It is restarted with `tgfsd` and the front end's second address, and crashes.
# `down` logs in to its host and resumes the rank. With trigger=0 it joins the saved address.
# user: root
. "$CASE_COMMON"
trigger=1
ip address add 10.0.0.1/24 dev lo
ip address add 10.1.0.1/24 dev lo
start_hosts n1
./mock_ssh n1 exec env PMI_JOBID=job PMI_RANK=0 PMI_SIZE=1 sleep 601 &
wait_until pgrep -fx 'sleep 601'
kill_node() { ./mock_ssh n1 kill -KILL "$(get_daemon_pid n1)"; wait_until is_daemon_absent n1; }
start_session --hosts n1 --listen 0.0.0.0:7000
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
kill_node
./mock_ssh n1 tgfsd --role node --name n1 --join "10.$trigger.0.1:7000" --key-file "$PWD/session/key" --detach
tgfs status --wait 20s > /dev/null
kill_node
run_tgfs down
poll_until 2 has_states S "$(pgrep -fx 'sleep 601')" || fail_case "the rank is still stopped: $output"
