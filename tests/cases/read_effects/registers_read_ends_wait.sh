#!/bin/bash
# Two hangs by a missing wake-up: rank 0 is in poll on a descriptor that another thread has closed, and rank 1 in a
# futex wait whose word another thread has changed. A restart of either call would return. A read of `registers` ends
# neither.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 << 'END'
#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int descriptors[2], is_done;
void* finish_work(void* argument) {
  sleep(1);
  is_done = 1;
  close(descriptors[0]);
  dprintf(1, "ready\n");
}
int main(void) {
  pthread_t thread;
  pipe(descriptors);
  pthread_create(&thread, 0, finish_work, 0);
  if (atoi(getenv("PMI_RANK")) == 0) dprintf(1, "poll returned %d\n", poll(&(struct pollfd){descriptors[0], POLLIN}, 1, -1));
  else dprintf(1, "futex returned %ld\n", syscall(SYS_futex, &is_done, FUTEX_WAIT_PRIVATE, 0, 0L));
  pause();
}
END
start_session
start_job 2 ./program >> log
wait_until has_lines 2 log
if ((trigger)); then run_tgfs read jobs/job/@all:filter=count/registers; expect_status 0; fi
sleep 2
run_command cat log
reject_output returned
