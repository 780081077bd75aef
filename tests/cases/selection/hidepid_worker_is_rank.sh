#!/bin/bash
# With hidepid=2, the subprocess of a rank that is not dumpable does not stand for the rank.
# user: root
# packages: procps slurm-client slurmctld slurmd
. "$CASE_COMMON"
trigger=1
start_slurm
if ((trigger)); then
  for pid in $(pgrep --exact slurmd); do nsenter --target "$pid" --mount --pid mount -o remount,hidepid=2 /proc; done
fi
compile_c monitor <<< 'int main(void) { for (;;) pause(); }'
compile_c solver << 'END'
#include <unistd.h>
int main(void) {
  if (!fork()) execl("./monitor", "./monitor", NULL);
  for (;;) pause();
}
END
chmod 711 solver
job_id=$(submit_job --nodes 1 --ntasks 2 --wrap 'srun ./solver')
wait_until eval '[[ $(pgrep --count --exact monitor) == 2 ]]'
start_session --slurm-job "$job_id" --network 127.0.0.0/8
run_tgfs write "jobs/$job_id.0/@all/ctl" stop
((exit_status != 0)) || expect_equal "states of the ranks after <$output>" TT "$(get_states $(pgrep --exact solver))"
expect_equal 'states of the monitors' SS "$(get_settled_states $(pgrep --exact monitor))"
