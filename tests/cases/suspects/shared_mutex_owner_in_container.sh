#!/bin/bash
# In a container, the waiter for a shared mutex is no suspect, and its owner is no exited thread.
# user: root
. "$CASE_COMMON"
trigger=1
compile_c solver -g -O1 -fno-inline << 'END'
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
  struct { pthread_mutex_t mutex; volatile int is_locked; }* shared =
      mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, open("shared", O_RDWR), 0);
  if (atoi(getenv("PMI_RANK")) == 0) {
    pthread_mutexattr_t attributes;
    pthread_mutexattr_init(&attributes);
    pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
    pthread_mutex_init(&shared->mutex, &attributes);
    pthread_mutex_lock(&shared->mutex);
    shared->is_locked = 1;
    pause();
  }
  while (!shared->is_locked) usleep(1000);
  close(creat("ready", 0644));
  pthread_mutex_lock(&shared->mutex);
}
END
truncate -s 4096 shared
cat > launch << 'END'
echo 9000 > /proc/sys/kernel/ns_last_pid  # Of this PID namespace only.
for rank in 0 1; do PMI_JOBID=job PMI_RANK=$rank PMI_SIZE=2 ./solver & done
wait
END
if ((trigger)); then unshare --pid --fork --mount-proc bash launch & else bash launch & fi
wait_until test -e ready
start_session
run_tgfs diagnose job
expect_output '^(hung|stalled)'
diagnosis=$output
run_tgfs read jobs/job/1/wait
expect_output 'waits_for: mutex'
reject_output 'peer: (exited thread|other process|parent|child|self|thread)'
output=$diagnosis
reject_output '^Suspect 1 .*(rank: 1|ranks)'
