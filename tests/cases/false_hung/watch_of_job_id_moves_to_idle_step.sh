#!/bin/bash
# `tgfs watch JOB_ID` watches a healthy Slurm job that runs mpirun. The user opens an idle shell in it with `srun --overlap`.
# The command does not report a stall. trigger=0 omits the shell.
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
job_id=$(submit_job --nodelist n1 --ntasks 2 --wrap 'mpirun.openmpi -n 2 ./solver')
wait_until test -e started
start_session --slurm-job "$job_id" --network 127.0.0.0/8
"${as_user[@]}" tgfs watch "$job_id" --after 1s --exit-on stalled &
watch_pid=$!
get_switch_count() { grep "^voluntary" "/proc/$1/status" | cut -f2; }
wait_until eval '(($(get_switch_count $watch_pid) > 40))'  # It has taken several samples.
if ((trigger)); then
  (echo 'touch shell_started'; sleep 600) | "${as_user[@]}" srun --jobid "$job_id" --overlap --ntasks 1 bash &
  wait_until test -e shell_started
fi
poll_until 6 test ! -e "/proc/$watch_pid" || touch finish
wait "$watch_pid" || exit_status=$?
expect_status 0
