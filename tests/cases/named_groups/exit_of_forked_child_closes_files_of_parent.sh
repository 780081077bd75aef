#!/bin/bash
# A forked child makes one call on the inherited connection while its parent waits, and exits. The files of the live
# parent stay open. With trigger=0 the child makes no call.
. "$CASE_COMMON"
trigger=1
start_session --simulate 2
compile_c client "$TGFS_LIBRARY" -Wl,-rpath,"${TGFS_LIBRARY%/*}" -DTRIGGER=$trigger << 'END'
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <tgfs/tgfs.h>
#include <unistd.h>
static tgfs_file* log_file;
static void close_log(void) { tgfs_close(log_file); }
int main(void) {
  tgfs_session* session = tgfs_connect(NULL);
  log_file = tgfs_open(session, "log", O_RDONLY);
  tgfs_file* group = tgfs_open(session, "jobs/sim/@all/status", O_RDONLY);
  if (TRIGGER) atexit(close_log);
  if (fork() == 0) exit(0);
  wait(NULL);
  sleep(2);  // The front end checks its clients once a second.
  puts(tgfs_read_all(group, NULL) ? "read succeeded" : tgfs_get_error_message());
}
END
run_command ./client
expect_output 'read succeeded'
