#!/bin/bash
# `tgfs down` on a suspended Slurm job cancels the step `tgfs` while its daemons are stopped. With proctrack/linuxproc
# they survive the step, so `scontrol resume` no longer reaches them. They stay stopped for ever, beyond the job's end
# and --orphan-timeout, and `tgfs-down` can never end them. Expected: the daemons end with the job at the latest; also
# if daemons are paused.
# user: root
# packages: procps slurm-client slurmctld slurmd
# expected_failure: strict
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
