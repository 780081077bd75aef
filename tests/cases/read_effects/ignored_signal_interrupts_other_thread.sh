#!/bin/bash
# A rank ignores SIGUSR1, which another process keeps sending. Its main thread sleeps in pthread_join, and a worker in
# epoll_wait. The rank has no handler, so epoll_wait never returns. That also holds while tgfs reads the main thread.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 << 'END'
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/epoll.h>
void* wait_for_events(void* argument) {
  const int descriptor = epoll_create1(0);
  for (struct epoll_event event;;)
    if (epoll_wait(descriptor, &event, 1, -1) < 0) dprintf(1, "epoll_wait: %m\n");
}
int main(void) {
  pthread_t worker;
  signal(SIGUSR1, SIG_IGN);
  pthread_create(&worker, 0, wait_for_events, 0);
  pthread_join(worker, 0);
}
END
start_job 1 ./program > log
start_session
while kill -USR1 "${rank_pids[0]}"; do sleep 0.002; done &
file_name=registers
((trigger)) || file_name=status
for _ in {1..300}; do tgfs read jobs/job/0/$file_name > /dev/null; done
expect_equal "early returns during 300 reads ($(head -1 log))" 0 "$(wc -l < log)"
