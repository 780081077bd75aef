#!/bin/bash
# A job is `progressing` only if a rank did work, and a process that cannot be observed is named. With a hard `ulimit
# -n` of 1,024, a node serves about 480 ranks. All 450 ranks of this job sleep in `pause` for good. Reads of /proc fail
# with EMFILE now and then, the node server takes that for a running thread, and the diagnosis is a `complete` result
# with the verdict `progressing`. With trigger=0 the limit is 8,192.
trigger=1
. "$CASE_COMMON"
compile_c program -g -O1 -fno-inline << 'END'
#include <pthread.h>
#include <unistd.h>
void wait_in_collective(void) { for (;;) pause(); }
void* run_worker(void* argument) { for (;;) pause(); }
int main(void) {
  pthread_t thread;
  for (int index = 0; index < 2; index++) pthread_create(&thread, 0, run_worker, 0);
  wait_in_collective();
}
END
start_job 450 ./program
wait_until_idle
if ((trigger)); then ulimit -n 1024; else ulimit -n 8192; fi
start_session
for attempt in 1 2 3 4 5 6 7 8; do
  run_tgfs diagnose job
  reject_output '^progressing'
done
