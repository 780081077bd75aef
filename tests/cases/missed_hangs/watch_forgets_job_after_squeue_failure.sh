#!/bin/bash
# slurmctld is unreachable while `tgfs watch JOB_ID` first sees the ranks of mpirun. It returns, and the job is requeued.
# The command exits with status 1. With trigger=0 slurmctld keeps answering.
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
launcher=mpirun.openmpi
job_id=$(submit_job --nodelist n1 --wrap "$launcher -n 1 ./solver")
wait_until test -e ready
wait_until "${as_user[@]}" tgfs read "jobs/$job_id/@all/cmdline" &> /dev/null
record_squeue_calls
(cat "$SLURM_CONF"; echo MessageTimeout=2) > client.conf
((!trigger)) || sed -i 's/^SlurmctldPort=.*//; $a SlurmctldPort=9' client.conf
"${as_user[@]}" env SLURM_CONF="$PWD/client.conf" timeout 60 tgfs watch "$job_id" --after 5s &
watch_pid=$!
wait_until test -e queried
cp "$SLURM_CONF" next.conf
mv next.conf client.conf
scontrol requeue "$job_id"
wait "$watch_pid" || exit_status=$?
expect_status 1
