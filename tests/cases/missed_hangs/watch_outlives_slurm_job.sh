#!/bin/bash
# `tgfs watch --slurm-job ID` on the login host never returns after the job has completed normally. The node servers end
# with the job, so none reports the job's end, and the command retries for ever. Its temporary front end stays too. Any
# exit status but 4 is accepted. The control's batch script outlives the step, so the node servers can report its end.
# user: root
# packages: procps slurm-client slurmctld slurmd
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
start_slurm
compile_c solver << 'END'
#include <fcntl.h>
#include <unistd.h>
int main(void) {
  close(creat("ready", 0644));
  for (volatile double value = 1; access("should_exit", F_OK); usleep(5000))
    for (int index = 0; index < 1000000; index++) value = value * 0.9999999 + index;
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
