#!/bin/bash
# The daemons of a Slurm job outlive the signals 32 and 33, which glibc reserves, as they do any other signal of the job.
# user: root
# packages: procps slurm-client slurmctld slurmd
. "$CASE_COMMON"
trigger=1
start_slurm
compile_c task << 'END'
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(void) {
  char path[64];
  for (int number = 32; number <= 34; number++) syscall(SYS_rt_sigaction, number, (void*[4]){SIG_IGN}, 0, 8);
  sprintf(path, "ready.%s", getenv("SLURM_PROCID"));
  close(creat(path, 0644));
  for (;;) pause();
}
END
job_id=$(submit_job --nodes 2 --ntasks 2 --wrap 'srun ./task')
wait_until has_files 2 'ready.*'
start_session --slurm-job "$job_id" --network 127.0.0.0/8
for number in $((trigger ? 32 : 34)) $((trigger ? 33 : 34)); do scancel --signal="$number" "$job_id"; done
sleep 3
expect_equal 'running ranks' 2 "$(pgrep --count --exact task)"
run_tgfs stacks "$job_id.0"
expect_status 0
