#!/bin/bash
# `tgfs watch --slurm-job ID` exits after the job has completed.
# user: root
# packages: procps slurm-client slurmctld slurmd
. "$CASE_COMMON"
trigger=1
start_slurm
compile_c solver << 'END'
#include <fcntl.h>
#include <unistd.h>
int main(void) {
  close(creat("ready", 0644));
  for (volatile double value = 1; access("should_exit", F_OK); usleep(5000))
    for (int index = 0; index < 1000000; index++) value = value + index;
}
END
script='srun ./solver'
((trigger)) || script+='; sleep 20'
job_id=$(submit_job --nodes 2 --ntasks 2 --wrap "$script")
wait_until test -e ready
(sleep 8; touch should_exit) &
run_command timeout 40 tgfs watch --after 25s --slurm-job "$job_id" --network 127.0.0.0/8
expect_equal 'remaining ranks' 0 "$(pgrep --count --exact solver || true)"
expect_status '[013]'
