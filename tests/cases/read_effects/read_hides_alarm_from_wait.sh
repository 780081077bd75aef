#!/bin/bash
# Single-threaded ranks bound a `waitpid` with a SIGALRM whose handler lacks SA_RESTART. Each alarm ends the call with
# EINTR, also while `registers` is read. With trigger=0 the client reads `stack`.
. "$CASE_COMMON"
trigger=1
compile_c program -g << 'END'
#include <signal.h>
#include <stdio.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <unistd.h>
static volatile long alarm_count, sleep_count_at_alarm;
long get_sleep_count(void) { struct rusage usage; getrusage(RUSAGE_THREAD, &usage); return usage.ru_nvcsw; }
void count_alarm(int number) { if (alarm_count++ == 0) sleep_count_at_alarm = get_sleep_count(); }
int main(void) {
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = count_alarm}, 0);
  pid_t child_pid = fork();
  while (child_pid == 0) pause();
  for (;;) {
    setitimer(ITIMER_REAL, &(struct itimerval){{1, 0}, {0, 2000}}, 0);
    alarm_count = 0;
    long sleep_count = get_sleep_count();
    waitpid(child_pid, 0, 0);
    // The sleep count proves that the first alarm came after the call had blocked.
    if (alarm_count > 1 && sleep_count_at_alarm > sleep_count) dprintf(1, "waitpid continued after SIGALRM\n");
  }
}
END
start_job 8 ./program >> errors
start_session
file=stack
((!trigger)) || file=registers
run_command python3 -c 'import os, sys, time, tgfs
deadline, read_count = time.monotonic() + 4, 0
with tgfs.Session() as session:
    while time.monotonic() < deadline and not os.path.getsize("errors"):
        session.read("jobs/job/@all/" + sys.argv[1], timeout="1s")
        read_count += 1
print("read_count:", read_count)' "$file"
expect_status 0
expect_equal "missed alarms ($output)" '' "$(< errors)"
