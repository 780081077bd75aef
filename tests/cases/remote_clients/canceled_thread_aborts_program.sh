#!/bin/bash
# A C tool ends its reader of `events` with pthread_cancel, since no signal ends a call. Threads may share a session,
# and each later call returns within its timeout. The program aborts. With trigger=0 the thread is left alone.
trigger=1
. "$CASE_COMMON"
start_session --simulate 1 --ranks-per-node 2
compile_c tool "$TGFS_LIBRARY" "-Wl,-rpath,${TGFS_LIBRARY%/*}" << 'END'
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <tgfs/tgfs.h>
#include <unistd.h>
static void* read_events(void* file) {
  for (;;) {
    tgfs_read_all(file, NULL);
    pthread_testcancel();
  }
}
int main(int argument_count, char** arguments) {
  tgfs_session* session = tgfs_connect(NULL);
  pthread_t thread;
  pthread_create(&thread, NULL, read_events, tgfs_open(session, "jobs/sim/@all/events", O_RDONLY));
  sleep(1);
  if (atoi(arguments[1])) {
    pthread_cancel(thread);
    pthread_join(thread, NULL);
  }
  tgfs_status status;
  printf("stat: %d\n", tgfs_stat(session, "jobs/sim", &status));
  fflush(stdout);
  _exit(0);
}
END
run_command ./tool "$trigger"
expect_status 0
expect_output '^stat: 0'
