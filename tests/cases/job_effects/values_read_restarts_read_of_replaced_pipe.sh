#!/bin/bash
# A rank is blocked in a read of a pipe. Another thread has replaced that descriptor with a pipe that has data, and has
# exited. A read of `values/` for a local in a register must not restart the call on the new pipe.
. "$CASE_COMMON"
compile_c program -g -O2 << 'END'
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
int old_pipe[2], new_pipe[2];
void* replace_pipe(void* argument) {
  while (access("may_replace", F_OK)) usleep(10000);
  dup(old_pipe[0]), pipe(new_pipe), write(new_pipe[1], "x", 1), dup2(new_pipe[0], old_pipe[0]);
  return 0;
}
int main(void) {
  pipe(old_pipe);
  pthread_t thread;
  pthread_create(&thread, 0, replace_pipe, 0);
  char command;
  for (long step = 0;; step++) dprintf(1, "step %ld: %zd\n", step, read(old_pipe[0], &command, 1));
}
END
start_job 1 ./program > program.log
start_session
wait_until grep -q pipe "/proc/${rank_pids[0]}/wchan"
touch may_replace
wait_until grep -q '^Threads:.1$' "/proc/${rank_pids[0]}/status"
run_tgfs read jobs/job/0/values/step
expect_status 0
wait_until_idle
expect_equal 'ended calls' '' "$(< program.log)"
