#!/bin/bash
# After a requeue, `tgfs watch --slurm-job ID` reports the hang of the next run or exits with an error.
# user: root
# timeout: 120
# packages: procps slurm-client slurmctld slurmd
. "$CASE_COMMON"
trigger=1
start_slurm
compile_c solver << 'END'
#include <fcntl.h>
#include <unistd.h>
int main(void) {
  close(creat("ready", 0644));
  for (volatile double value = 1; access("should_hang", F_OK); usleep(5000))
    for (int index = 0; index < 1000000; index++) value = value + index;
  for (;;) pause();
}
END
job_id=$(submit_job --nodes 2 --ntasks 2 --wrap 'srun ./solver')
wait_until test -e ready
(
  sleep 4
  if ((trigger)); then
    scontrol requeue "$job_id"
    start_requeued_job "$job_id"
  fi
  touch should_hang
) &
run_command timeout 44 tgfs watch --after 5s --slurm-job "$job_id" --network 127.0.0.0/8
wait_until eval '[[ $(pgrep --count --exact solver) == 2 ]]'
expect_status '[134]'
