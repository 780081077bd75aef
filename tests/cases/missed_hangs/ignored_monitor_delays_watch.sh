#!/bin/bash
# A rank deadlocks on its own lock. A detached monitor in its directory, which the verdict ignores, appends samples to a buffer.
# `watch` reports the hang after its first window. trigger=0 omits the monitor.
. "$CASE_COMMON"
trigger=1
start_session
compile_c monitor -O1 << 'END'
#include <fcntl.h>
#include <unistd.h>
char samples[1 << 22];
long byte_count;
__attribute__((noinline)) void append_sample(void) {
  const int descriptor = open("/proc/self/limits", O_RDONLY);
  byte_count += read(descriptor, samples + byte_count, 1024);
  close(descriptor);
}
int main(void) { for (;; usleep(300000)) append_sample(); }
END
start_job 1 python3 -c 'import threading; lock = threading.Lock(); lock.acquire(); open("ready", "w"); lock.acquire()'
wait_until test -e ready
if ((trigger)); then setsid --fork ./monitor < /dev/null > /dev/null 2>&1; fi
wait_until_idle
run_tgfs watch --after 2s
expect_status 4
expect_output '^hung, after ([2-9]|1[0-4]) samples'
