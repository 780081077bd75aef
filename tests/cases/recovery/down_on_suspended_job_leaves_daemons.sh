#!/bin/bash
# After `tgfs down` on a suspended Slurm job, the daemons exit when the job continues.
# user: root
# packages: procps slurm-client slurmctld slurmd
. "$CASE_COMMON"
trigger=1
start_slurm
compile_slurm_task
job_id=$(submit_job --nodes 3 --ntasks 3 --wrap 'srun ./task')
wait_until has_files 3 'ready.*'
start_session --slurm-job "$job_id" --network 127.0.0.0/8 --orphan-timeout 15s
scontrol suspend "$job_id"
sleep 4
((trigger)) || { scontrol resume "$job_id"; sleep 3; }
run_tgfs down
((!trigger)) || scontrol resume "$job_id"
sleep 5
scancel "$job_id"
list_node_servers() { ps -C tgfsd -o stat=,args= | awk '/--role=node/ {print $1}' | xargs; }
poll_until 25 eval '[[ -z $(list_node_servers) ]]' || true
expect_equal 'states of the remaining node servers' '' "$(list_node_servers)"
