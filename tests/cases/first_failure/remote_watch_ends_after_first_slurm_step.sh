#!/bin/bash
# A session of `--slurm-job ID` is watched without a JOB, so `watch` follows all steps, and exits with 0 only when the
# Slurm job has ended, also through `--connect ssh://`. It does not exit after the first step, and so reports
# the hang of the second. With trigger=0 `watch` uses the session's directory.
# user: root
# packages: slurm-client slurmctld slurmd
trigger=1
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/watch_state.sh"
start_slurm
compile_slurm_task
compile_c first_step <<< 'int main(void) { close(creat("ready", 0644)); while (access("should_exit", 0)) usleep(50000); }'
job_id=$(submit_job --nodes 2 --ntasks 2 --wrap 'srun ./first_step; sleep 2; srun ./task')
wait_until test -e ready
start_session --slurm-job "$job_id" --network 127.0.0.0/8
use_mock_ssh same_host
chmod 666 contacted_hosts
options=()
if ((trigger)); then options=(--connect ssh://login); fi
(wait_until has_monitored_ranks 2; touch should_exit) &
run_tgfs "${options[@]}" watch --after 8s
expect_status 4

# Only Slurm can tell the second watch that the job has ended.
wait_until eval '! has_monitored_ranks 1'
(wait_until has_monitored_ranks 2; scancel "$job_id") &
run_tgfs "${options[@]}" watch --after 20s
expect_status 0
