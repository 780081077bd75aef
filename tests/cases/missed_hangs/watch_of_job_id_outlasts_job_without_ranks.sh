#!/bin/bash
# `tgfs watch JOB_ID` awaits the ranks, and the Slurm job is cancelled before its first step. The command exits with status 0,
# because its Slurm job has ended. trigger=0 omits JOB_ID.
# user: root
# packages: procps slurm-client slurmctld slurmd
. "$CASE_COMMON"
trigger=1
start_slurm
job_id=$(submit_job --nodelist n1 --wrap 'touch ready; sleep 600; srun true')
wait_until test -e ready
start_session --slurm-job "$job_id" --network 127.0.0.0/8
arguments=()
((!trigger)) || arguments=("$job_id")
"${as_user[@]}" tgfs watch --after 1s "${arguments[@]}" &
watch_pid=$!
get_switch_count() { grep '^voluntary' "/proc/$1/status" | cut -f2; }
wait_until eval '(($(get_switch_count $watch_pid) > 40))'  # It has looked for the job several times.
scancel "$job_id"
poll_until 15 test ! -e "/proc/$watch_pid" || fail_case 'tgfs watch still runs 15 s after scancel'
wait "$watch_pid" || exit_status=$?
expect_status 0
