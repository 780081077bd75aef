#!/bin/bash
# With hidepid=2, the daemons outlive a SIGCONT and SIGTERM that the job's ranks survive.
# user: root
# packages: procps slurm-client slurmctld slurmd
. "$CASE_COMMON"
trigger=1
start_slurm
if ((trigger)); then
  for pid in $(pgrep --exact slurmd); do nsenter --target "$pid" --mount --pid mount -o remount,hidepid=2 /proc; done
fi
compile_slurm_task
job_id=$(submit_job --nodes 2 --ntasks 2 --wrap 'srun env --ignore-signal=TERM ./task')
wait_until has_files 2 'ready.*'
start_session --slurm-job "$job_id" --network 127.0.0.0/8
scancel --signal=CONT "$job_id"
scancel --signal=TERM "$job_id"
sleep 3
expect_equal 'running ranks' 2 "$(pgrep --count --exact task)"
run_tgfs stacks "$job_id.0"
expect_status 0
