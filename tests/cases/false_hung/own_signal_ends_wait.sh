#!/bin/bash
# Each rank has arranged a signal that ends its wait, so it is not `hung`. Without that, it is.
. "$CASE_COMMON"
compile_c program -g -O1 -fno-inline << 'END'
#include <signal.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>
void end_program(int number) { _exit(0); }
void MPI_Recv(void) { for (;;) {} }
int main(int argument_count, char** arguments) {
  const char* mode = arguments[1];
  timer_t timer;
  signal(SIGXCPU, end_program);
  if (!strcmp(mode, "stop_with_timer")) {
    timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGCONT}, &timer);
    timer_settime(timer, 0, &(struct itimerspec){.it_value = {600}}, 0);
  }
  if (!strcmp(mode, "profiling_timer")) {
    signal(SIGPROF, end_program);
    setitimer(ITIMER_PROF, &(struct itimerval){.it_value = {600}}, 0);
  }
  if (!strcmp(mode, "cpu_limit")) setrlimit(RLIMIT_CPU, &(struct rlimit){600, 700});
  close(creat(mode, 0600));
  // A job that is stopped as a whole is never hung.
  if (strstr(mode, "stop") && argument_count > 2) raise(SIGSTOP);
  MPI_Recv();
}
END
start_session
expect_verdict() {
  run_tgfs diagnose "$job_name"
  expect_output "^$1"
  kill -KILL "${rank_pids[@]}"
  rank_pids=()
}
for row in stop:hung stop_with_timer:stalled; do
  job_name=${row%:*}
  start_rank 0 2 ./program "$job_name" stop
  start_rank 1 2 ./program "peer_of_${row#*:}"
  wait_until test -e "peer_of_${row#*:}"
  wait_until has_states T "${rank_pids[0]}"
  expect_verdict "${row#*:}"
done
for job_name in profiling_timer cpu_limit; do
  start_job 1 ./program $job_name
  wait_until test -e $job_name
  expect_verdict stalled
done
