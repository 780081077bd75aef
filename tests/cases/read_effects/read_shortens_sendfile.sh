#!/bin/bash
# perf_event_open is refused. A rank alternates 5 ms of computation with a sendfile that never sleeps. No read of `stack`
# makes it return a short count. With trigger=0 the reads are of `status`.
# expected_failure: race
. "$CASE_COMMON"
trigger=1
head -c 32M /dev/zero > /dev/shm/source
compile_c program -g -O1 << 'END'
#include <fcntl.h>
#include <stdio.h>
#include <sys/sendfile.h>
#include <time.h>
long get_time_us(void) { struct timespec now; clock_gettime(CLOCK_MONOTONIC, &now); return now.tv_sec * 1000000 + now.tv_nsec / 1000; }
int main(void) {
  for (const int source = open("/dev/shm/source", O_RDONLY), target = creat("/dev/shm/target", 0644);;) {
    for (long end_us = get_time_us() + 5000; get_time_us() < end_us;);
    lseek(target, 0, SEEK_SET);
    ssize_t byte_count = sendfile(target, source, &(off_t){0}, 32 << 20);
    if (byte_count != 32 << 20) dprintf(1, "sendfile returned %zd\n", byte_count);
  }
}
END
start_job 1 ./program > log
start_session_without_perf_events
if ((trigger)); then file_name=stack; else file_name=status; fi
poll_until 2 eval "tgfs read jobs/job/@0:timeout=400ms/$file_name &> /dev/null; test -s log" || true
expect_equal 'first short count' '' "$(head -1 log)"
