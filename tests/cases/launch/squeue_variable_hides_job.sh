#!/bin/bash
# The user's profile exports SQUEUE_PARTITION (or SQUEUE_ACCOUNT), and the job runs in another partition. squeue applies
# that filter also with --jobs, so `tgfs up --slurm-job` says that it cannot find the running job.
# user: root
# packages: slurmctld slurmd slurm-client
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
start_slurm
compile_slurm_task
job_id=$(submit_job --nodes 2 --wrap 'srun ./task')
wait_until has_files 2 'ready.*'
if ((trigger)); then export SQUEUE_PARTITION=gpu; fi
run_tgfs up --slurm-job "$job_id" --listen 127.0.0.1
has_output SQUEUE_PARTITION || expect_status 0
