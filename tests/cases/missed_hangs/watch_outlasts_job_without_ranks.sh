#!/bin/bash
# After `tgfs up --slurm-job ID`, `tgfs watch` awaits the ranks, and the job is cancelled before its mpirun. The command exits
# with status 0, because its Slurm job has ended. With trigger=0 mpirun starts at once.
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
job_id=$(submit_job --nodelist n1 --wrap "touch ready; sleep $((trigger * 600)); mpirun.openmpi -n 1 ./solver")
wait_until test -e ready
start_session --slurm-job "$job_id" --network 127.0.0.0/8
get_switch_count() { grep '^voluntary' "/proc/$1/status" | cut -f2; }
"${as_user[@]}" tgfs watch --after 1s &
watch_pid=$!
wait_until eval '(($(get_switch_count $watch_pid) > 40))'  # It has looked for the job several times.
scancel "$job_id"
poll_until 40 test ! -e "/proc/$watch_pid" || fail_case 'tgfs watch still runs 40 s after scancel'
wait "$watch_pid" || exit_status=$?
expect_status 0
