#!/bin/bash
# A rank with two threads has a child process that starts a short helper before each blocking write to a slow pipe. It has
# no signal handler, so no write returns a short count. That also holds while tgfs reads the rank's variables.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 << 'END'
#include <pthread.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>
char checkpoint[1 << 17];
void* wait_forever(void* argument) { for (;;) pause(); }
int main(void) {
  static int needs_stop __attribute__((used)); // `variables` cannot take it from a sample.
  int pipe_descriptors[2];
  pipe(pipe_descriptors);
  if (fork() == 0) for (;; usleep(200)) read(pipe_descriptors[0], checkpoint, 32768);
  if (fork() == 0) {
    for (;; wait(0)) {
      if (fork() == 0) _exit(0);
      const long byte_count = write(pipe_descriptors[1], checkpoint, sizeof checkpoint);
      if (byte_count != sizeof checkpoint) dprintf(1, "write returned %ld of %zu\n", byte_count, sizeof checkpoint);
    }
  }
  pthread_t thread;
  pthread_create(&thread, 0, wait_forever, 0);
  for (;;);
}
END
start_job 1 ./program > log
start_session
file_name=variables
((trigger)) || file_name=status
for _ in {1..300}; do tgfs read "nodes/login/proc/${rank_pids[0]}/$file_name" > /dev/null || true; done
expect_equal "short writes during 300 reads ($(head -1 log))" 0 "$(wc -l < log)"
