#!/bin/bash
# The alias 4711 names step 0 on n1 and step 1 on n2. A `stop` through it fails with ENOTUNIQ below `nodes/@all` too,
# and stops neither job. With trigger=0 the path starts with `jobs/`.
# user: root
trigger=1
. "$CASE_COMMON"
start_hosts n1 n2
for step in 0 1; do
  ./mock_ssh "n$((step + 1))" \
    "env SLURM_JOB_ID=4711 SLURM_STEP_ID=$step SLURM_PROCID=0 SLURM_STEP_NUM_TASKS=1 SLURM_NTASKS=1 sleep 601 & wait" &
done
are_ranks_running() { (($(pgrep -cfx 'sleep 601') == 2)); }
wait_until are_ranks_running
mapfile -t rank_pids < <(pgrep -fx 'sleep 601')
start_session --hosts n1,n2 --listen 127.0.0.1
path=jobs/4711/@all/ctl
if ((trigger)); then path=nodes/@all/$path; fi
run_tgfs write "$path" stop
expect_equal 'states of the ranks' SS "$(get_settled_states "${rank_pids[@]}")"
expect_output 'names several jobs'
