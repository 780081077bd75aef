#!/bin/bash
# A batch job runs mpirun. On the login host, the user runs `tgfs up --slurm-job ID` and then `tgfs watch`, which exits with status 0
# when the Slurm job has ended. With trigger=0 the job runs srun.
# user: root
# packages: openmpi-bin procps slurm-client slurmctld slurmd
. "$CASE_COMMON"
trigger=1
start_slurm
compile_c solver << 'END'
#include <fcntl.h>
#include <unistd.h>
int main(void) {
  close(creat("ready", 0644));
  for (volatile double value = 1;; usleep(5000))
    for (int index = 0; index < 1000000; index++) value = value + index;
}
END
launcher=srun
if ((trigger)); then launcher=mpirun.openmpi; fi
job_id=$(submit_job --nodelist n1 --wrap "$launcher -n 1 ./solver")
wait_until test -e ready
start_session --slurm-job "$job_id" --network 127.0.0.0/8
record_squeue_calls
(wait_until test -e queried; scancel "$job_id") &
run_command timeout 50 tgfs watch --after 5s
expect_status 0
