#!/bin/bash
# Two processes on n1 and one on n2 claim rank 0. A `stop` through a named group of the job reaches none of them.
# With trigger=0, n1 has one claimant.
# user: root
trigger=1
. "$CASE_COMMON"
start_hosts n1 n2
claims=(n2:601 n1:602)
if ((trigger)); then claims+=(n1:603); fi
for claim in "${claims[@]}"; do
  ./mock_ssh "${claim%:*}" "env PMI_JOBID=job PMI_RANK=0 PMI_SIZE=1 sleep ${claim#*:} & wait" &
  wait_until pgrep -fx "sleep ${claim#*:}"
done
start_session --hosts n1,n2 --listen 127.0.0.1
run_tgfs mkdir groups/jobs
run_tgfs write groups/jobs/select jobs/@all
run_tgfs write groups/jobs/@all/0/ctl stop
expect_output ENOTUNIQ
expect_equal 'state of the claimant on n2' S "$(get_states "$(pgrep -fx 'sleep 601')" | tr RD S)"
