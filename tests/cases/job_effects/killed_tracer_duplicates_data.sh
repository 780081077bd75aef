#!/bin/bash
# A rank is blocked in a write of 1 MiB to a pipe, and a read of `core` leaves tgfs-tracer to complete it. The tracer is
# then killed. The rank continues after a short count, as usual, and its reader must get each byte once.
. "$CASE_COMMON"
trigger=1
compile_c program -g << 'END'
#include <stdio.h>
#include <unistd.h>
char buffer[1 << 20];
int main(void) {
  int descriptors[2];
  pipe(descriptors);
  if (fork() == 0) {
    close(descriptors[1]);
    while (access("may_drain", F_OK)) usleep(10000);
    long received_count = 0, count;
    while ((count = read(descriptors[0], buffer, sizeof buffer)) > 0) received_count += count;
    return printf("%ld\n", received_count) < 0;
  }
  for (long offset = 0; offset < sizeof buffer;) offset += write(descriptors[1], buffer + offset, sizeof buffer - offset);
}
END
start_job 1 ./program > received_count
start_session
sleep 0.5
run_command bash -c "tgfs read nodes/login/proc/${rank_pids[0]}/core > core"
expect_status 0
tracer_pid=$(awk '$1 == "TracerPid:" {print $2}' "/proc/${rank_pids[0]}/status")
if ((trigger && tracer_pid != 0)); then kill -KILL "$tracer_pid"; fi
sleep 0.2
touch may_drain
wait_until test -s received_count
expect_equal 'received bytes' 1048576 "$(< received_count)"
