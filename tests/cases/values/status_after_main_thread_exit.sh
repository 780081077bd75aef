#!/bin/bash
# A rank has 64 MiB resident, and its main thread calls pthread_exit while a worker goes on. `status` has its real
# memory, `cmdline` its arguments, and `wait` does not say that the exited thread waits for a file.
# With trigger=0 the main thread stays.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O0 << 'END'
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
void* run_worker(void* argument) { for (;;) pause(); }
int main(int argument_count, char** arguments) {
  pthread_t thread;
  pthread_create(&thread, 0, run_worker, memset(malloc(64 << 20), 1, 64 << 20));
  close(creat("ready", 0644));
  if (atoi(arguments[1])) pthread_exit(0);
  for (;;) pause();
}
END
start_job 1 ./program $trigger
wait_until has_files 1 ready
start_session
run_command xargs -n 1 -a <(echo jobs/job/0/{status,cmdline,wait}) tgfs read
reject_output '^(rss|virtual)_kb: 0$|waits_for: file'
expect_output '^\./program [01]$'
