#!/bin/bash
# The first `squeue` of `tgfs watch JOB_ID` fails, and the job is requeued before the second. The command exits with status 1.
# user: root
# packages: openmpi-bin procps slurm-client slurmctld slurmd
. "$CASE_COMMON"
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
mkdir bin
cat > bin/squeue << END
#!/bin/bash
[[ -e queried ]] && exec $(command -v squeue) "\$@"
touch queried
until [[ -e requeued ]]; do sleep 0.05; done
exit 1
END
chmod +x bin/squeue
"${as_user[@]}" env PATH="$PWD/bin:$PATH" timeout 60 tgfs watch "$job_id" --after 2s &
watch_pid=$!
wait_until test -e queried
scontrol requeue "$job_id"
touch requeued
wait "$watch_pid" || exit_status=$?
expect_status 1
