#!/bin/bash
# A `poll` whose timerfd follows 300 idle descriptors is not `hung`.
. "$CASE_COMMON"
trigger=1
compile_c server -g -O1 -DIDLE_COUNT=$((trigger ? 300 : 200)) << 'END'
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>
#include <unistd.h>
int main(void) {
  static struct pollfd entries[IDLE_COUNT + 1];
  for (int index = 0; index < IDLE_COUNT; index++) entries[index] = (struct pollfd){eventfd(0, 0), POLLIN};
  entries[IDLE_COUNT] = (struct pollfd){timerfd_create(CLOCK_MONOTONIC, 0), POLLIN};
  timerfd_settime(entries[IDLE_COUNT].fd, 0, &(struct itimerspec){.it_value = {20}}, 0);
  poll(entries, IDLE_COUNT + 1, -1);
  for (volatile double value = 1;; usleep(1000)) value *= 1.000001;
}
END
start_session
start_job 1 ./server
wait_until_idle
run_tgfs diagnose job
expect_output '^(undetermined|progressing)'
