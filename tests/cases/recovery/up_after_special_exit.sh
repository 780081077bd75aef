#!/bin/bash
# A job that was requeued into the state SPECIAL_EXIT has ended its run, so `tgfs up` works after `tgfs down`.
# user: root
# packages: slurm-client slurmctld slurmd
. "$CASE_COMMON"
trigger=1
start_slurm
compile_slurm_task
job_id=$(submit_job --nodes 2 --ntasks 2 --requeue --wrap 'srun ./task')
wait_until has_files 2 'ready.*'
start_session --slurm-job "$job_id" --network 127.0.0.0/8
options=()
((!trigger)) || options=(State=SpecialExit)
scontrol requeuehold "${options[@]}" "$job_id"
has_job_ended() { [[ $(squeue --noheader --states=all --jobs "$job_id" --format %T) =~ PENDING|SPECIAL_EXIT ]]; }
wait_until has_job_ended
sleep 3
run_tgfs down
run_tgfs up
expect_status 0
