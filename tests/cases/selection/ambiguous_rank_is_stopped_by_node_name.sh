#!/bin/bash
# Processes on n1 and n2 claim rank 0, and one on n1 claims rank 1. `FILE/NODE` stops only rank 1, and reads each claimant.
# With trigger=0 only `jobs/job/@0/ctl` is written for rank 0.
# user: root
trigger=1
. "$CASE_COMMON"
start_hosts n1 n2
for claim in n1:0:601 n2:0:602 n1:1:603; do
  IFS=: read -r host rank duration <<< "$claim"
  ./mock_ssh "$host" "env PMI_JOBID=job PMI_RANK=$rank PMI_SIZE=2 sleep $duration & wait" &
  wait_until pgrep -fx "sleep $duration"
  rank_pids+=("$(pgrep -fx "sleep $duration")")
done
for rank in 0 1; do printf '[views.rank%s]\nsubtree = "jobs/job/%s"\n' $rank $rank; done > views.toml
start_session --hosts n1,n2 --listen 127.0.0.1 --views views.toml
paths=(jobs/job/@0/ctl)
if ((trigger)); then paths+=({jobs/job/0,jobs/job/@0,jobs/@all/0,views/rank0}/ctl/{n1,@n1}); fi
for path in "${paths[@]}"; do
  run_tgfs write "$path" stop
  expect_output ambiguous
  expect_equal "states after a write to $path" SSS "$(get_states "${rank_pids[@]}" | tr RD S)"
done
for path in {jobs/job/0,views/rank0}/cmdline/n1 views/rank0/cmdline/@n1; do
  run_tgfs read "$path"
  expect_output 'sleep.*601'
done
for path in {jobs/job/1,jobs/job/@1,views/rank1}/ctl/{n1,@n1}; do
  run_tgfs write "$path" stop
  expect_status 0
  expect_equal "states after a write to $path" SST "$(get_states "${rank_pids[@]}" | tr RD S)"
  run_tgfs write "$path" resume
  wait_until has_states SSS "${rank_pids[@]}"
done
