#!/bin/bash
# After a front-end crash, `tgfs up --slurm-job B` does not continue the session of job A on the same nodes.
# user: root
# packages: procps slurm-client slurmctld slurmd
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
start_slurm
compile_slurm_task
first_job=$(submit_job --nodelist 'n[1-2]' --nodes 2 --ntasks 2 --wrap 'srun ./task')
second_job=$(submit_job --nodelist 'n[1-2]' --nodes 2 --ntasks 2 --wrap 'srun ./task')
wait_until has_files 4 'ready.*'
start_session --slurm-job "$first_job" --network 127.0.0.0/8
if ((trigger)); then kill -KILL "$(get_daemon_pid front_end)"; else run_tgfs down; fi
run_tgfs up --slurm-job "$second_job" --network 127.0.0.0/8
((exit_status != 1)) || exit 0
run_tgfs stacks
run_tgfs ls jobs
reject_output "^$first_job"
expect_output "^$second_job"
