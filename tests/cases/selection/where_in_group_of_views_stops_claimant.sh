#!/bin/bash
# Processes on n1 and n2 claim rank 0. A named group selects a view of that rank with a `where` that only one satisfies.
# Its `stop` reaches neither. With trigger=0 the group selects the rank below `jobs/`.
# user: root
trigger=1
. "$CASE_COMMON"
start_hosts n1 n2
for claim in n1:601 n2:602; do
  ./mock_ssh "${claim%:*}" "env PMI_JOBID=job PMI_RANK=0 PMI_SIZE=1 sleep ${claim#*:} & wait" &
  wait_until pgrep -fx "sleep ${claim#*:}"
  rank_pids+=("$(pgrep -fx "sleep ${claim#*:}")")
done
printf '[views.first_rank]\nsubtree = "jobs/job/0"\n' > views.toml
start_session --hosts n1,n2 --listen 127.0.0.1 --views views.toml
selection=jobs/job/@0
if ((trigger)); then selection=views/@first_rank; fi
run_tgfs mkdir groups/selected
run_tgfs write groups/selected/select "$selection:where=node=n1"
run_tgfs write groups/selected/@all/ctl stop
expect_equal "states after <$output>" SS "$(get_states "${rank_pids[@]}" | tr RD S)"
