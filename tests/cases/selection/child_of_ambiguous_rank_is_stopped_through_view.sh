#!/bin/bash
# Processes on n1 and n2 claim rank 0, and only the first has a child. No `stop` reaches that child, also not through a view of
# the rank or a named group of the job. With trigger=0 only the path below `jobs/` is written.
# user: root
trigger=1
. "$CASE_COMMON"
start_hosts n1 n2
compile_c program <<< 'int main(int argument_count) { if (argument_count > 1) fork(); for (;;) pause(); }'
./mock_ssh n1 "env PMI_JOBID=job PMI_RANK=0 PMI_SIZE=1 $PWD/program fork & wait" &
./mock_ssh n2 "env PMI_JOBID=job PMI_RANK=0 PMI_SIZE=1 $PWD/program & wait" &
wait_until eval '(($(pgrep -cx program || true) == 3))'
mapfile -t rank_pids < <(pgrep -x program)
printf '[views.first_rank]\nsubtree = "jobs/job/0"\n' > views.toml
start_session --hosts n1,n2 --listen 127.0.0.1 --views views.toml
run_tgfs mkdir groups/jobs
run_tgfs write groups/jobs/select jobs/@all
paths=(jobs/job/0/children/@all/ctl)
if ((trigger)); then paths+=(views/first_rank/children/@all/ctl groups/jobs/@all/0/children/0/ctl); fi
for path in "${paths[@]}"; do
  run_tgfs write "$path" stop
  expect_equal "states after a write to $path" SSS "$(get_states "${rank_pids[@]}" | tr RD S)"
done
