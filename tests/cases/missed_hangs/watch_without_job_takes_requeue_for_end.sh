#!/bin/bash
# A batch job runs mpirun, beside a node server that was started by hand. `tgfs watch` without a job exits with status 1
# after a requeue. With trigger=0 the job runs srun.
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
get_switch_count() { grep '^voluntary' "/proc/$1/status" | cut -f2; }
"${as_user[@]}" tgfs watch --after 2s &
watch_pid=$!
wait_until eval '(($(get_switch_count $watch_pid) > 40))'  # It has taken several samples.
scontrol requeue "$job_id"
wait "$watch_pid" || exit_status=$?
expect_status 1
