#!/bin/bash
# `tgfs watch JOB_ID` starts while Slurm has suspended the job, which runs mpirun. The job continues and is requeued.
# The command exits with status 1. With trigger=0 the job is not suspended.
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
job_id=$(submit_job --nodelist n1 --wrap 'mpirun.openmpi -n 1 ./solver')
wait_until test -e started
use_mock_ssh same_host
chmod 666 contacted_hosts
start_session --slurm-job "$job_id" --launcher ssh --network 127.0.0.0/8
((!trigger)) || { scontrol suspend "$job_id"; wait_until has_states T "$(pgrep -x solver)"; }
record_squeue_calls
"${as_user[@]}" timeout 60 tgfs watch "$job_id" --after 10s &
watch_pid=$!
wait_until test -e queried
rm queried
poll_until 1 test -e queried || true  # The second query may have ended before the `rm`.
((!trigger)) || scontrol resume "$job_id"
wait_until has_states '[RS]' "$(pgrep -x solver)"
scontrol requeue "$job_id"
wait "$watch_pid" || exit_status=$?
expect_status 1
