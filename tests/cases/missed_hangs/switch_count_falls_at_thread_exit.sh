#!/bin/bash
# `voluntary_switches` in `progress` does not fall when a thread exits. With trigger=0 the thread stays.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 -DEXITS=$trigger << 'END'
#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>
void* run_worker(void* argument) {
  for (int index = 0; index < 300; index++) usleep(1000);
  creat("ready", 0644);
  open("finish", O_RDONLY);
  if (!EXITS) creat("finished", 0644), pause();
  return 0;
}
int main(void) {
  pthread_t thread;
  pthread_create(&thread, 0, run_worker, 0);
  pthread_join(thread, 0);
  creat("finished", 0644);
  pause();
}
END
mkfifo finish
start_job 1 ./program
start_session
wait_until has_files 1 ready
read_switch_count() { tgfs read jobs/job/@all/progress | awk '$1 == "voluntary_switches:" {print $2}'; }
first_count=$(read_switch_count)
: > finish
wait_until has_files 1 finished
expect_at_most 'the earlier count' "$(read_switch_count)" "$first_count"
