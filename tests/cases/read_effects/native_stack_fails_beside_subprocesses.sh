#!/bin/bash
# A C rank keeps filling new memory, while one thread runs a command again and again and another is in epoll_wait. With perf
# events a native stack needs no stop, so each read of `stack` is complete. With trigger=0 the rank reuses its memory.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 -DCAUSES_PAGE_FAULTS=$trigger << 'END'
#include <pthread.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/mman.h>
void* run_monitor(void* argument) { for (;;) system("sleep 0.5"); }
void* wait_for_events(void* argument) { for (struct epoll_event event;;) epoll_wait(epoll_create1(0), &event, 1, -1); }
int main(void) {
  pthread_t thread;
  pthread_create(&thread, 0, run_monitor, 0);
  pthread_create(&thread, 0, wait_for_events, 0);
  for (volatile char* buffer = mmap(0, 1 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);;) {
    for (int index = 0; index < 1 << 20; index++) buffer[index] = 1;
    if (CAUSES_PAGE_FAULTS) madvise(buffer, 1 << 20, MADV_DONTNEED);
  }
}
END
start_job 1 ./program
start_session
for _ in {1..6}; do
  sleep 0.3
  run_tgfs read jobs/job/@0/stack
  expect_status 0
done
