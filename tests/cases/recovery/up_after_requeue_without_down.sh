#!/bin/bash
# A requeue ends the run that a session belongs to. When the job runs again on other nodes, and the session's front end is
# dead, as in a batch script, `tgfs up` starts a session for the new run.
# user: root
# packages: slurm-client slurmctld slurmd
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
start_slurm
compile_slurm_task
job_id=$(submit_job --nodes 2 --ntasks 2 --requeue --wrap 'srun ./task')
wait_until has_files 2 'ready.*'
start_session --slurm-job "$job_id" --network 127.0.0.0/8
rm ready.*
scontrol requeue "$job_id"
((!trigger)) || scontrol update nodename=n1 state=drain reason=test
start_requeued_job "$job_id"
wait_until has_files 2 'ready.*'
kill -KILL "$(get_daemon_pid front_end)"
run_tgfs up --slurm-job "$job_id" --network 127.0.0.0/8
expect_status 0
expect_output '^started'
