#!/bin/bash
# A session in its own allocation (`--launcher srun --hosts`) has stopped another job's ranks, and a node server was
# killed. `tgfs down` resumes the rank on that reachable node.
# user: root
# packages: procps slurm-client slurmctld slurmd
. "$CASE_COMMON"
trigger=1
start_slurm
compile_slurm_task
job_id=$(submit_job --nodes 2 --ntasks 2 --wrap 'srun ./task')
wait_until has_files 2 'ready.*'
options=(--slurm-job "$job_id")
((!trigger)) || options=(--launcher srun --hosts 'n1,n2')
start_session "${options[@]}" --network 127.0.0.0/8
run_tgfs write "jobs/$job_id.0/@all/ctl" stop
expect_status 0
pgrep -f '^[^ ]*tgfsd .*--name=n2' | xargs kill -KILL
run_tgfs down
run_tgfs down
mapfile -t rank_pids < <(pgrep -x task)
poll_until 5 has_states SS "${rank_pids[@]}" || fail_case "states of the ranks after down: $(get_states "${rank_pids[@]}")"
