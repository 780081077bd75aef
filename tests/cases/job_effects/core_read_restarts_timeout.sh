#!/bin/bash
# A rank waits in epoll_wait with a timeout of 6 s. A read of `core` after 4 s must not make the call late.
. "$CASE_COMMON"
trigger=1
compile_c program -g << 'END'
#include <stdio.h>
#include <sys/epoll.h>
#include <time.h>
long get_time_ms(void) { struct timespec now; clock_gettime(CLOCK_MONOTONIC, &now); return now.tv_sec * 1000 + now.tv_nsec / 1000000; }
int main(void) {
  struct epoll_event event;
  long start_ms = get_time_ms();
  epoll_wait(epoll_create1(0), &event, 1, 6000);
  printf("%ld\n", get_time_ms() - start_ms);
}
END
start_session
start_job 1 ./program > elapsed_ms
sleep 4
run_command bash -c "tgfs read jobs/job/0/$( ((trigger)) && echo core || echo stack) > content"
wait_until test -s elapsed_ms
expect_at_most 'duration of epoll_wait in ms' 7500 "$(< elapsed_ms)"
