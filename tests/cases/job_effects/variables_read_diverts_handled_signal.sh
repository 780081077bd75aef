#!/bin/bash
# The main thread computes, and Linux gives it each SIGALRM of an interval timer. Reads of `variables` must not make the
# handler run in another thread, whose sleep then ends with EINTR.
. "$CASE_COMMON"
trigger=1
compile_c program -g << 'END'
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <unistd.h>
void handle_alarm(int signal_number) {}
void* wait_for_work(void* argument) { for (;;) if (sleep(1000)) dprintf(1, "the sleep of the other thread has ended\n"); }
int main(void) {
  pthread_t thread;
  pthread_create(&thread, 0, wait_for_work, 0);
  // With SA_NODEFER, the main thread never blocks the signal.
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = handle_alarm, .sa_flags = SA_NODEFER}, 0);
  usleep(100000);
  setitimer(ITIMER_REAL, &(struct itimerval){{0, 10000}, {0, 10000}}, 0);
  for (volatile long step = 0;; step++);
}
END
start_job 1 ./program > program.log
start_session
run_command python3 -c 'import sys, time, tgfs
with tgfs.Session() as session:
    for _ in range(1500):
        session.read("jobs/job/@0/" + sys.argv[1])
        time.sleep(0.002)' "$( ((trigger)) && echo variables || echo status)"
expect_status 0
# Linux also diverts a signal from a preempted thread that has one pending, which is rare at this rate.
expect_at_most 'diverted signals in 1,500 reads' 3 "$(wc -l < program.log)"
