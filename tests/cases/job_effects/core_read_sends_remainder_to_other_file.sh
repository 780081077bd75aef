#!/bin/bash
# A thread is blocked in a write of 1 MiB to a pipe. Another thread has meanwhile redirected that descriptor to a new
# log with dup2, which does not affect the call. A read of `core` must not change where the bytes go.
. "$CASE_COMMON"
trigger=1
compile_c program -g << 'END'
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
char buffer[1 << 20];
int descriptors[2];
void* write_block(void* argument) { return (void*)write(descriptors[1], buffer, sizeof buffer); }
int main(void) {
  pipe(descriptors);
  pthread_t thread;
  pthread_create(&thread, 0, write_block, 0);
  sleep(1);
  dup2(creat("new_log", 0644), descriptors[1]);
  creat("ready", 0644);
  while (access("may_drain", F_OK)) usleep(10000);
  long received_count = 0, count, written_count;
  for (char block[4096]; (count = read(descriptors[0], block, sizeof block)) > 0;) received_count += count;
  pthread_join(thread, (void**)&written_count);
  printf("written %ld, in the pipe %ld, in the log %ld\n", written_count, received_count, lseek(descriptors[1], 0, SEEK_END));
}
END
start_job 1 ./program > program.log
start_session
wait_until test -e ready
if ((trigger)); then run_command bash -c 'tgfs read jobs/job/0/core > core'; fi
touch may_drain
wait_until test -s program.log
expect_equal 'byte counts' 'written 1048576, in the pipe 1048576, in the log 0' "$(< program.log)"
