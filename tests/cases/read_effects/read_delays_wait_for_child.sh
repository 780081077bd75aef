#!/bin/bash
# A rank's main thread stays in the kernel. Its other thread runs children that sleep for 300 ms, and waits for each. No wait
# returns more than 500 ms late, also while tgfs reads the main thread's variables.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 << 'END'
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
long get_time_ms(void) { struct timespec now; clock_gettime(CLOCK_MONOTONIC, &now); return now.tv_sec * 1000 + now.tv_nsec / 1000000; }
void* run_children(void* argument) {
  for (;;) {
    const long start_ms = get_time_ms();
    if (fork() == 0) _exit(usleep(300000));
    wait(0);
    dprintf(1, "%ld\n", get_time_ms() - start_ms - 300);
  }
}
int main(void) {
  static int needs_stop __attribute__((used)); // `variables` cannot take it from a sample.
  static char buffer[1 << 20];
  struct iovec segments[1024];
  for (int index = 0; index < 1024; index++) segments[index] = (struct iovec){buffer, sizeof buffer};
  pthread_t thread;
  pthread_create(&thread, 0, run_children, 0);
  for (const int descriptor = open("/dev/urandom", O_RDONLY);;) readv(descriptor, segments, 1024);
}
END
start_job 1 ./program > delays
start_session
file_name=variables
((trigger)) || file_name=status
run_tgfs read "nodes/@login:timeout=8s/proc/${rank_pids[0]}/$file_name"
sleep 1
expect_at_most 'delay of a wait in ms' 500 "$(sort -n delays | tail -1)"
