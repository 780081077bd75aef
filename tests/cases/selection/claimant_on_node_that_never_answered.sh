#!/bin/bash
# Processes on n1 and n2 claim rank 0, and the node server of n2 dies before any open. A read of the rank's single file is not
# complete. With trigger=0 the path has a selector.
# user: root
trigger=1
. "$CASE_COMMON"
start_hosts n1 n2
for claim in n1:601 n2:602; do
  ./mock_ssh "${claim%:*}" "env PMI_JOBID=job PMI_RANK=0 PMI_SIZE=1 sleep ${claim#*:} & wait" &
  wait_until pgrep -fx "sleep ${claim#*:}"
done
start_session --hosts n1,n2 --listen 127.0.0.1
./mock_ssh n2 "kill -KILL $(get_daemon_pid n2)"
wait_until is_daemon_absent n2
rank=@0
((!trigger)) || rank=0
run_tgfs read "jobs/job/$rank/cmdline"
expect_status '[13]'
