#!/bin/bash
# A rank is not `hung` before its timer expires: a loop that ITIMER_VIRTUAL ends, or a mutex that a SIGEV_THREAD timer
# unlocks. With trigger=0 the loop uses ITIMER_REAL, and the mutex is a semaphore.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 -DTRIGGER=$trigger << 'END'
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <string.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>
volatile int has_expired;
pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
sem_t semaphore;
void set_expired(int number) { has_expired = 1; }
void start_step(union sigval unused) { if (TRIGGER) pthread_mutex_unlock(&mutex); else sem_post(&semaphore); }
int main(int argument_count, char** arguments) {
  if (!strcmp(arguments[1], "cpu_timer")) {
    signal(TRIGGER ? SIGVTALRM : SIGALRM, set_expired);
    setitimer(TRIGGER ? ITIMER_VIRTUAL : ITIMER_REAL, &(struct itimerval){.it_value = {60}}, 0);
    while (!has_expired) {}
  } else {
    timer_t timer;
    sem_init(&semaphore, 0, 0);
    timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_THREAD, .sigev_notify_function = start_step}, &timer);
    timer_settime(timer, 0, &(struct itimerspec){{60}, {60}}, 0);
    for (;;) if (TRIGGER) pthread_mutex_lock(&mutex); else sem_wait(&semaphore);
  }
}
END
start_session
wrong_modes=''
for job_name in cpu_timer mutex; do
  start_job 1 ./program $job_name
  sleep 1
  run_tgfs diagnose $job_name
  has_output '^stalled' || wrong_modes+=" $job_name"
  kill "${rank_pids[-1]}"
done
expect_equal 'modes that are not stalled' '' "$wrong_modes"
