#!/bin/bash
# A rank maps a sparse shared array of 128 MiB in a /dev/shm of 64 MiB, Docker's default, and uses only 2 MiB of it. A
# read of `summaries/` must not allocate the untouched pages, after which the rank's next store gets SIGBUS. A read of
# `core` avoids that.
# user: root
. "$CASE_COMMON"
trigger=1
ulimit -c 0
mount -t tmpfs -o size=64m tmpfs /dev/shm
compile_c program -g << 'END'
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
double* window;
long count = 16 << 20;
int main(void) {
  int descriptor = open("/dev/shm/window", O_RDWR | O_CREAT, 0600);
  ftruncate(descriptor, count * sizeof *window);
  window = mmap(0, count * sizeof *window, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  memset(window, 1, 1 << 20);
  creat("ready", 0644);
  while (access("may_continue", F_OK)) usleep(10000);
  memset(window + count - (1 << 17), 1, 1 << 20);
}
END
start_job 1 ./program
wait_until test -e ready
start_session
if ((trigger)); then run_tgfs read 'jobs/job/0/summaries/window[0:count]'; else tgfs read jobs/job/0/core > core; fi
run_command df -m /dev/shm
touch may_continue
rank_status=0
wait "${rank_pids[0]}" || rank_status=$?
expect_equal 'exit status of the rank' 0 "$rank_status"
