#!/bin/bash
# A batch job has a deadlocked step of four ranks and a step of one rank that logs statistics. `tgfs watch` for the
# Slurm job exits with 4, so that the documented line cancels the job. With trigger=0 there is no monitor.
# user: root
# packages: procps slurm-client slurmctld slurmd
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
start_slurm
compile_c solver -g << 'EOF'
#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>
pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
void* lock_mutex(void* unused) { pthread_mutex_lock(&mutex); return 0; }
int main(void) {
  pthread_t thread;
  pthread_mutex_lock(&mutex);
  pthread_create(&thread, 0, lock_mutex, 0);
  close(creat("ready", 0644));
  pthread_join(thread, 0);
}
EOF
cat > monitor.py << 'EOF'
import time
while True:
    statistics = open("/proc/stat").read()
    print(statistics, flush=True)
    time.sleep(0.5)
EOF
script='srun --overlap --ntasks 4 ./solver'
((trigger == 0)) || script="srun --overlap --nodes 1 --ntasks 1 python3 monitor.py > statistics & $script"
job_id=$(submit_job --nodes 2 --ntasks 4 --wrap "$script")
wait_until test -e ready
run_command timeout 25 tgfs watch --after 4s --slurm-job "$job_id" --network 127.0.0.0/8
check_known_issue expect_status 4
