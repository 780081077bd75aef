#!/bin/bash
# A healthy Slurm job runs mpirun, and the user has opened an idle shell in it with `srun --overlap`. The job's ID then names two
# jobs, so `tgfs diagnose ID` fails and names them, or diagnoses mpirun's job. It does not say `hung`. trigger=0 omits the shell.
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
if ((trigger)); then
  (echo 'touch shell_started'; sleep 600) | "${as_user[@]}" srun --jobid "$job_id" --overlap --ntasks 1 bash &
  wait_until test -e shell_started
fi
run_tgfs read "jobs/$job_id/@all/cmdline"
run_tgfs diagnose "$job_id"
reject_output '^hung'
