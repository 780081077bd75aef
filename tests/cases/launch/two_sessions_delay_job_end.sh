#!/bin/bash
# With two sessions on one Slurm job, the completed job releases its nodes before KillWait.
# user: root
# packages: slurm-client slurmctld slurmd
. "$CASE_COMMON"
trigger=1
eval "$(declare -f start_slurm | sed s/KillWait=1/KillWait=30/)" # Slurm's default.
start_slurm
compile_c solver <<< 'int main(void) { close(creat("ready", 0644)); while (access("should_exit", 0)) usleep(50000); }'
job_id=$(submit_job --nodes 2 --ntasks 2 --wrap 'srun ./solver')
wait_until test -e ready
start_session --slurm-job "$job_id" --network 127.0.0.0/8
if ((trigger)); then start_session --slurm-job "$job_id" --network 127.0.0.0/8 --session second_session; fi
touch should_exit
start_time=$SECONDS
poll_until 50 eval '[[ -z $(squeue --noheader) ]]' || true
expect_at_most 'seconds until the job released its nodes' 10 $((SECONDS - start_time))
