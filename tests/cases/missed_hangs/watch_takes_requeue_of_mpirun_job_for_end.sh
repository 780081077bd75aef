#!/bin/bash
# A batch job runs mpirun, beside a node server that was started by hand. `tgfs watch JOB_ID` on the login host exits with status 1
# after a requeue, and not with status 0. With trigger=0 the job runs srun.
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
"${as_user[@]}" bash -c 'umask 077; printf "%064d\n" 1 > key'
"${as_user[@]}" tgfsd --role front_end --listen 127.0.0.1:7100 --key-file key --detach
nsenter --target "$(pgrep -xf 'slurmd -N n1')" --pid --mount --uts --wd="$PWD" "${as_user[@]}" \
  tgfsd --role node --listen 127.0.0.1:0 --join 127.0.0.1:7100 --key-file key --detach
launcher=srun
if ((trigger)); then launcher=mpirun.openmpi; fi
job_id=$(submit_job --nodelist n1 --wrap "$launcher -n 1 ./solver")
wait_until test -e ready
wait_until "${as_user[@]}" tgfs read "jobs/$job_id/@all/cmdline" &> /dev/null
record_squeue_calls
(wait_until test -e queried; scontrol requeue "$job_id") &
run_tgfs watch "$job_id" --after 5s
expect_status 1
