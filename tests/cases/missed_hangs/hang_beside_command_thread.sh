#!/bin/bash
# A rank waits for a FIFO that nobody opens, beside a thread that only runs commands. The job is `stalled`.
# With trigger=0 there is no such thread.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 -DHAS_THREAD=$trigger << 'END'
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>
void* run_monitor(void* argument) { for (;; usleep(100000)) system("true"); }
int main(void) {
  pthread_t thread;
  if (HAS_THREAD) pthread_create(&thread, 0, run_monitor, 0);
  creat("ready", 0644);
  open("input", O_RDONLY);
}
END
mkfifo input
start_job 1 ./program > log
wait_until has_files 1 ready
run_tgfs diagnose
expect_output '^stalled'
expect_output '^Suspect 1  \[1 rank: 0\]'
