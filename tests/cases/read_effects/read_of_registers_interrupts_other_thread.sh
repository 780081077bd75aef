#!/bin/bash
# A rank ignores SIGUSR1, which another process keeps sending. Its main thread computes, and a worker sleeps in epoll_wait,
# which never returns, also while tgfs reads `registers`. With trigger=0 the reads are of `status`.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 << 'END'
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/epoll.h>
void* wait_for_events(void* argument) {
  const int descriptor = epoll_create1(0);
  creat("ready", 0644);
  for (struct epoll_event event;;)
    if (epoll_wait(descriptor, &event, 1, -1) < 0) dprintf(1, "epoll_wait: %m\n");
}
int main(void) {
  pthread_t worker;
  signal(SIGUSR1, SIG_IGN);
  pthread_create(&worker, 0, wait_for_events, 0);
  for (;;) {}
}
END
start_job 1 ./program > log
wait_until test -e ready
start_session
while kill -USR1 "${rank_pids[0]}"; do sleep 0.001; done &
if ((trigger)); then file_name=registers; else file_name=status; fi
poll_until 2 eval "tgfs read jobs/job/0/$file_name > /dev/null; test -s log" || true
expect_equal 'first early return' '' "$(head -1 log)"
