#!/bin/bash
# Processes on n1 and n2 claim rank 0. No `stop` reaches either: not through a view of that rank, `FILE/@all`, or a
# named group of the job. With trigger=0 only `jobs/job/@0/ctl` is written.
# user: root
trigger=1
. "$CASE_COMMON"
start_hosts n1 n2
for host in n1 n2; do ./mock_ssh "$host" 'env PMI_JOBID=job PMI_RANK=0 PMI_SIZE=1 sleep 601 & wait' & done
are_ranks_running() { (($(pgrep -cfx 'sleep 601') == 2)); }
wait_until are_ranks_running
mapfile -t rank_pids < <(pgrep -fx 'sleep 601')
printf '[views.leader]\nsubtree = "jobs/job/0"\n' > views.toml
start_session --hosts n1,n2 --listen 127.0.0.1 --views views.toml
run_tgfs mkdir groups/jobs
run_tgfs write groups/jobs/select jobs/@job
paths=(jobs/job/@0/ctl)
if ((trigger)); then paths+=(views/leader/ctl/@all jobs/job/@all/ctl/@all groups/jobs/@all/0/ctl); fi
stopping_paths=()
for path in "${paths[@]}"; do
  run_tgfs write "$path" stop
  has_states SS "${rank_pids[@]}" || stopping_paths+=("$path")
  kill -CONT "${rank_pids[@]}"
  wait_until has_states SS "${rank_pids[@]}"
done
expect_equal 'paths that stopped a candidate' '' "${stopping_paths[*]}"
