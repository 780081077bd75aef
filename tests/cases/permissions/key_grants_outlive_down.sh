#!/bin/bash
# `tgfs down` removes the `key_grants` of a killed `tgfs up --slurm-job`.
# user: root
# packages: slurm-client slurmctld slurmd
. "$CASE_COMMON"
trigger=1
start_slurm
compile_slurm_task
job_id=$(submit_job --nodes 3 --ntasks 3 --wrap 'srun ./task')
wait_until has_files 3 'ready.*'
"${as_user[@]}" tgfs up --slurm-job "$job_id" --network 127.0.0.0/8 &
up_pid=$!
deadline=$((SECONDS + 20))
until [[ -e session/key_grants ]] || ((SECONDS > deadline)); do :; done
if ((trigger)); then kill -KILL "$up_pid" || true; fi
wait "$up_pid" || true
sleep 2
run_tgfs down
expect_equal 'key files after down' '' "$(compgen -G 'session/key*' | xargs)"
