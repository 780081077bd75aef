#!/bin/bash
# Two processes on n1 and one on n2 claim rank 0. A `stop` through a view of that rank reaches none of them.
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
printf '[views.first_rank]\nsubtree = "jobs/job/0"\n' > views.toml
start_session --hosts n1,n2 --listen 127.0.0.1 --views views.toml
run_tgfs mkdir groups/views
run_tgfs write groups/views/select views/@all
run_tgfs mkdir groups/selected
run_tgfs write groups/selected/select views/@all:where=node=n2
for path in views/first_rank/ctl/@all views/@all/ctl groups/{views,selected}/@all/ctl groups/selected/first_rank/ctl; do
  run_tgfs write "$path" stop
  expect_output ambiguous
  expect_equal "state of the claimant on n2 after a write to $path" S "$(get_states "$(pgrep -fx 'sleep 601')" | tr RD S)"
done
