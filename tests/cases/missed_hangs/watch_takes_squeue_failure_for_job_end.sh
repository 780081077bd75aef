#!/bin/bash
# A Slurm job is requeued while slurmctld is unreachable. The node server outlives the rank. `tgfs watch` exits
# with status 0 only if no requeue ended the job. With trigger=0 slurmctld keeps answering.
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
  for (volatile double value = 1;; usleep(5000))
    for (int index = 0; index < 1000000; index++) value = value + index;
}
END
"${as_user[@]}" bash -c 'umask 077; printf "%064d\n" 1 > key'
"${as_user[@]}" tgfsd --role front_end --listen 127.0.0.1:7100 --key-file key --detach
nsenter --target "$(pgrep -xf 'slurmd -N n1')" --pid --mount --uts --wd="$PWD" "${as_user[@]}" \
  tgfsd --role node --listen 127.0.0.1:0 --join 127.0.0.1:7100 --key-file key --detach
job_id=$(submit_job --nodelist n1 --wrap 'srun ./solver')
wait_until test -e ready
wait_until "${as_user[@]}" tgfs read "jobs/$job_id/@all/cmdline" &> /dev/null
record_squeue_calls
(cat "$SLURM_CONF"; echo MessageTimeout=2) > client.conf
"${as_user[@]}" env SLURM_CONF="$PWD/client.conf" timeout 40 tgfs watch "$job_id.0" --after 5s &
watch_pid=$!
wait_until test -e queried
if ((trigger)); then
  sed -i 's/^SlurmctldPort=.*//; $a SlurmctldPort=9' client.conf
  rm queried
fi
scontrol requeue "$job_id"
wait_until is_job_pending "$job_id"
wait_until test -e queried
poll_until 5 test ! -e "/proc/$watch_pid" || cp "$SLURM_CONF" client.conf
wait "$watch_pid" || exit_status=$?
expect_status 1
