#!/bin/bash
# Processes on n1 and n2 claim rank 0 of the job `b`. A `stop` of each job's rank 0, through views or a named group of jobs,
# names that rank and reaches the other selected ones, also after n2 is lost. With trigger=0 the path is `jobs/@b,c/0/ctl`.
# user: root
trigger=1
. "$CASE_COMMON"
start_hosts n1 n2
for claim in n1:a:601 n1:b:602 n1:c:603 n2:b:604; do
  IFS=: read -r host job duration <<< "$claim"
  ./mock_ssh "$host" "env PMI_JOBID=$job PMI_RANK=0 PMI_SIZE=1 sleep $duration & wait" &
  wait_until pgrep -fx "sleep $duration"
  rank_pids+=("$(pgrep -fx "sleep $duration")")
done
for job in a b c; do printf '[views.%s]\nsubtree = "jobs/%s/0"\n' $job $job; done > views.toml
start_session --hosts n1,n2 --listen 127.0.0.1 --views views.toml
run_tgfs mkdir groups/jobs
run_tgfs write groups/jobs/select jobs/@all
paths=('jobs/@b,c/0/ctl')
if ((trigger)); then paths=('views/@b,c/ctl' 'groups/jobs/@n1%2Fb,n2%2Fb,c/0/ctl'); fi
for is_node_lost in false true; do
  if $is_node_lost; then ./mock_ssh n2 "kill -KILL $(get_daemon_pid n2)"; wait_until is_daemon_absent n2; fi
  for path in "${paths[@]}"; do
    run_tgfs write "${path/,c/,c:quorum=100%}" stop
    expect_output 'quorum=100% is not met'
    run_tgfs write "$path" stop
    expect_status 3
    expect_output ENOTUNIQ
    expect_equal "states after a write to $path" SSTS "$(get_states "${rank_pids[@]}" | tr RD S)"
    run_tgfs write "$path" resume
    wait_until has_states SSSS "${rank_pids[@]}"
  done
done
