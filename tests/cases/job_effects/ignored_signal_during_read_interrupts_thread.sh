#!/bin/bash
# A rank ignores SIGALRM, which its child sends 1,000 times a second. Its main thread computes, and another thread waits
# in epoll_wait. Reads of `variables` must not make that call fail with EINTR.
. "$CASE_COMMON"
trigger=1
compile_c program -g << 'END'
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/epoll.h>
#include <unistd.h>
void* wait_for_event(void* argument) {
  struct epoll_event event;
  for (int descriptor = epoll_create1(0);;) if (epoll_wait(descriptor, &event, 1, -1) < 0) dprintf(1, "epoll_wait: %m\n");
}
int main(void) {
  signal(SIGALRM, SIG_IGN);
  if (fork() == 0) for (pid_t parent = getppid(); kill(parent, SIGALRM) == 0;) usleep(1000);
  pthread_t thread;
  pthread_create(&thread, 0, wait_for_event, 0);
  for (volatile long step = 0;; step++);
}
END
start_job 1 ./program > program.log
start_session
run_command python3 -c 'import os, sys, time, tgfs
deadline, read_count = time.monotonic() + 15, 0
with tgfs.Session() as session:
    while time.monotonic() < deadline and not os.path.getsize("program.log"):
        session.read(f"nodes/login/proc/@{sys.argv[1]}/{sys.argv[2]}")
        read_count += 1
print("read_count:", read_count)' "${rank_pids[0]}" "$( ((trigger)) && echo variables || echo status)"
expect_status 0
expect_equal "failed calls ($output)" '' "$(< program.log)"
