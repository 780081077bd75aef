#!/bin/bash
# With hidepid=2, the orphan of an exited rank does not stand for it, although its new parent is invisible.
# user: root
# packages: procps slurm-client slurmctld slurmd
. "$CASE_COMMON"
trigger=1
mkdir bin
compile_c bin/slurmd << 'END'
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int argument_count, char** arguments) {
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  if (!fork()) execv("/usr/sbin/slurmd", arguments);
  while (wait(0) > 0) {}
}
END
PATH=$PWD/bin:$PATH start_slurm
if ((trigger)); then
  for pid in $(pgrep --exact slurmd); do nsenter --target "$pid" --mount --pid mount -o remount,hidepid=2 /proc; done
fi
compile_c solver << 'END'
#include <stdlib.h>
#include <unistd.h>
void run_worker(void) { for (;;) pause(); }
void run_solver(void) { for (;;) pause(); }
int main(void) {
  if (!fork()) run_worker();
  if (atoi(getenv("SLURM_PROCID")) != 1) run_solver();
  return 0;
}
END
job_id=$(submit_job --nodes 1 --ntasks 3 --wrap 'srun ./solver')
wait_until eval '[[ $(pgrep --count --exact solver) == 5 ]]'
sleep 1
start_session --slurm-job "$job_id" --network 127.0.0.0/8
run_tgfs stacks
reject_output run_worker
expect_status 3
