#!/bin/bash
# The main thread of a rank forks short helpers, with SIGCHLD at its default action. Another thread is in a blocking
# `write` to a slow pipe, and a third in `epoll_wait`. The rank has no signal handler, so neither call ever returns
# early. That also holds while tgfs reads the main thread, with perf events allowed. With trigger=0 the main thread
# sleeps instead of forking, and the reads are the same.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 -DFORKS_HELPERS=$trigger << 'END'
#include <pthread.h>
#include <stdio.h>
#include <sys/epoll.h>
#include <sys/wait.h>
#include <unistd.h>
int pipe_descriptors[2];
char checkpoint[1 << 20];
void* write_checkpoints(void* argument) {
  for (;;) {
    const long byte_count = write(pipe_descriptors[1], checkpoint, sizeof checkpoint);
    if (byte_count != sizeof checkpoint) dprintf(1, "write returned %ld of %zu\n", byte_count, sizeof checkpoint);
  }
}
void* wait_for_events(void* argument) {
  const int descriptor = epoll_create1(0);
  for (struct epoll_event event;;)
    if (epoll_wait(descriptor, &event, 1, -1) < 0) dprintf(1, "epoll_wait: %m\n");
}
int main(void) {
  static int needs_stop __attribute__((used)); // `variables` cannot take it from a sample.
  pthread_t thread;
  pipe(pipe_descriptors);
  if (fork() == 0) for (;; usleep(1000)) read(pipe_descriptors[0], checkpoint, 4096);
  pthread_create(&thread, 0, write_checkpoints, 0);
  pthread_create(&thread, 0, wait_for_events, 0);
  for (;;) {
    const pid_t pid = FORKS_HELPERS ? fork() : -1;
    if (pid <= 0) usleep(5000);
    if (pid == 0) _exit(0);
    if (pid > 0) waitpid(pid, 0, 0);
  }
}
END
start_job 1 ./program > log
start_session
sleep 3
expect_equal 'early returns without reads' 0 "$(wc -l < log)"
for _ in {1..400}; do tgfs read jobs/job/0/variables > /dev/null; done
expect_equal "early returns during 400 reads ($(head -2 log | xargs))" 0 "$(wc -l < log)"
