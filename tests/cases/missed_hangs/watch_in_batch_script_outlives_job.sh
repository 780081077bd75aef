#!/bin/bash
# With proctrack/linuxproc, no process of a `tgfs watch` in a batch script outlives the job.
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
script='(tgfs watch --after 10s --network 127.0.0.0/8 & echo $! > watch_pid; wait $!; [ $? = 4 ] && scancel "$SLURM_JOB_ID") &
srun ./solver'
((trigger)) || script+='; kill $(cat watch_pid); wait'
submit_job --nodes 2 --ntasks 2 --wrap "$script"
wait_until test -e ready
sleep 5
touch should_exit
wait_until eval '[[ -z $(squeue --noheader) ]]'
poll_until 30 eval '! pgrep tgfs > /dev/null' || true
expect_equal 'processes 30 s after the job' '' "$(pgrep --list-name tgfs | xargs)"
