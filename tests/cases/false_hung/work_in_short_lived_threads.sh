#!/bin/bash
# A job whose steps each run in a new SIGEV_THREAD thread is not `hung`.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O2 -DUSES_TIMER=$trigger -lm -lrt << 'END'
#include <math.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
sem_t finished;
int step;
double sum;
void run_step(union sigval value) {
  dprintf(1, "step %d: %g\n", step, sum += sin(step));
  if (++step == 120) sem_post(&finished);
}
void* run_steps(void* argument) { for (;; usleep(100000)) run_step((union sigval){0}); }
int main(void) {
  timer_t timer;
  pthread_t thread;
  sem_init(&finished, 0, 0);
  if (USES_TIMER) {
    timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_THREAD, .sigev_notify_function = run_step}, &timer);
    timer_settime(timer, 0, &(struct itimerspec){{0, 100000000}, {0, 100000000}}, 0);
  } else {
    pthread_create(&thread, 0, run_steps, 0);
  }
  sem_wait(&finished);
}
END
start_job 1 ./program > log
wait_until has_lines 1 log
start_session
run_tgfs watch --after 4s
wait "${rank_pids[0]}"
has_lines 120 log
expect_status 0
