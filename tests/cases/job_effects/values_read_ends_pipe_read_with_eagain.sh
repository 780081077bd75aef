#!/bin/bash
# A rank is blocked in a read of a pipe. Another thread, like a process that shares the pipe, has since set O_NONBLOCK,
# which does not end a sleeping call. A read of `values/` for a local in a register must not end it either.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O2 << 'END'
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
int descriptors[2];
void* set_nonblocking(void* argument) { sleep(1); fcntl(descriptors[0], F_SETFL, O_NONBLOCK); creat("ready", 0644); return 0; }
int main(void) {
  pipe(descriptors);
  pthread_t thread;
  pthread_create(&thread, 0, set_nonblocking, 0);
  char command;
  for (long step = 0; step < 3; step++) if (read(descriptors[0], &command, 1) < 0) dprintf(1, "step %ld: read: %m\n", step);
  for (;;) pause();
}
END
start_job 1 ./program > program.log
start_session
wait_until test -e ready
run_tgfs read "jobs/job/0/$( ((trigger)) && echo values/step || echo variables)"
sleep 0.5
expect_equal 'failed calls' '' "$(head -1 program.log)"
