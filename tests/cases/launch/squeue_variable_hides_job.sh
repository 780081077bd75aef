#!/bin/bash
# `tgfs up --slurm-job` finds the job whatever SQUEUE_PARTITION is.
# user: root
# packages: slurmctld slurmd slurm-client
. "$CASE_COMMON"
trigger=1
start_slurm
compile_slurm_task
job_id=$(submit_job --nodes 2 --wrap 'srun ./task')
wait_until has_files 2 'ready.*'
if ((trigger)); then export SQUEUE_PARTITION=gpu; fi
run_tgfs up --slurm-job "$job_id" --listen 127.0.0.1
has_output SQUEUE_PARTITION || expect_status 0
