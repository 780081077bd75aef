#!/bin/bash
# Slurm has taken a failed node out of a `--no-kill` job. After a front-end crash, `tgfs up` with the same options
# recovers the session, and does not claim that --hosts has changed.
# user: root
# packages: procps slurm-client slurmctld slurmd
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
start_slurm
compile_slurm_task
job_id=$(submit_job --nodes 3 --ntasks 3 --no-kill --wrap 'srun --nodes 2 --ntasks 2 --nodelist n1,n2 ./task')
wait_until has_files 2 'ready.*'
start_session --slurm-job "$job_id" --network 127.0.0.0/8
if ((trigger)); then
  scontrol update nodename=n3 state=down reason=test
  wait_until is_daemon_absent n3
fi
kill -KILL "$(get_daemon_pid front_end)"
run_tgfs up --slurm-job "$job_id" --network 127.0.0.0/8
expect_status '[03]'
expect_output 'recovered session'
