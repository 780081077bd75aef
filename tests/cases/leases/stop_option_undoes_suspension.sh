#!/bin/bash
# Slurm suspends a job while `tgfs stacks --stop` samples it. The node servers are not suspended, as with --launcher
# ssh or proctrack/pgid. The ranks stay stopped after the tool's `release`. With trigger=0 the job is suspended before
# the tool starts.
# user: root
# packages: procps slurm-client slurmctld slurmd
. "$CASE_COMMON"
trigger=1
eval "$(declare -f start_slurm | sed s/linuxproc/pgid/)"
start_slurm
compile_slurm_task
job_id=$(submit_job --nodes 2 --ntasks 2 --wrap 'srun ./task')
wait_until has_files 2 'ready.*'
mapfile -t rank_pids < <(pgrep --exact task)
start_session --slurm-job "$job_id" --network 127.0.0.0/8
((trigger)) || { scontrol suspend "$job_id"; sleep 4; }
"${as_user[@]}" tgfs stacks --stop --samples 35 > report &
tool_pid=$!
wait_until has_states TT "${rank_pids[@]}"
((!trigger)) || scontrol suspend "$job_id"
wait "$tool_pid" || true
sleep 1
expect_equal 'state of the job' SUSPENDED "$(squeue --noheader --format=%T)"
expect_equal 'states of the ranks' TT "$(get_states "${rank_pids[@]}")"
