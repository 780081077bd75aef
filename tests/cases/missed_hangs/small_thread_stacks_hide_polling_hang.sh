#!/bin/bash
# Four threads with stacks of 32 KiB poll for a file that never appears. The job is `stalled`. trigger=0 uses stacks of 1 MiB.
. "$CASE_COMMON"
trigger=1
start_session
compile_c poller -O1 -g -DTRIGGER=$trigger << 'END'
#include <pthread.h>
void* poll_file(void* argument) { while (access("done", 0)) usleep(1000); }
int main(void) {
  pthread_attr_t attributes;
  pthread_t thread;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, TRIGGER ? 32 << 10 : 1 << 20);
  for (int index = 0; index < 4; index++) pthread_create(&thread, &attributes, poll_file, 0);
  close(creat("ready", 0600));
  pthread_join(thread, 0);
}
END
start_job 1 ./poller
wait_until test -e ready
run_tgfs diagnose job
expect_output '^stalled'
expect_output '^Suspect 1  \[1 rank: 0\]'
