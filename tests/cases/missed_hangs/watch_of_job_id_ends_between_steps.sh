#!/bin/bash
# `tgfs watch JOB_ID` watches a Slurm job whose script runs a serial command between two steps. The second step hangs.
# The command exits with status 4, and does not report the job's end. trigger=0 omits the first step.
# user: root
# packages: openmpi-bin procps slurm-client slurmctld slurmd
. "$CASE_COMMON"
trigger=1
start_slurm
compile_c solver << 'END'
#include <fcntl.h>
#include <unistd.h>
int main(void) {
  close(creat("started", 0644));
  for (volatile double value = 0.3; access("finish", F_OK); usleep(5000))
    for (int index = 0; index < 1000000; index++) value = 3.9 * value * (1 - value);
}
END
compile_slurm_task
first_command=./solver
((!trigger)) || first_command='srun ./solver'
job_id=$(submit_job --nodelist n1 --wrap "$first_command; sleep 3; srun ./task")
wait_until test -e started
start_session --slurm-job "$job_id" --network 127.0.0.0/8
"${as_user[@]}" tgfs watch "$job_id" --after 1s &
watch_pid=$!
get_switch_count() { grep "^voluntary" "/proc/$1/status" | cut -f2; }
wait_until eval '(($(get_switch_count $watch_pid) > 40))'  # It has taken several samples.
touch finish
wait "$watch_pid" || exit_status=$?
expect_status 4
