#!/bin/bash
# The main thread waits for a thread of a shared library, which waits on a condition with a timeout of 600 s, as the
# timer thread of a scheduler does. The rank is not `hung`. With trigger=0 the library is outside a directory `lib`.
. "$CASE_COMMON"
trigger=1
if ((trigger)); then library_directory=$PWD/lib; else library_directory=$PWD/build; fi
mkdir "$library_directory"
compile_c scheduler -g -shared -fPIC << 'END'
#include <pthread.h>
#include <semaphore.h>
#include <time.h>
static sem_t cancellation, completion;
static void* run_timer(void* unused) {
  struct timespec deadline = {time(0) + 600};
  sem_timedwait(&cancellation, &deadline);
  sem_post(&completion);
}
void wait_for_next_step(void) {
  pthread_t thread;
  sem_init(&cancellation, 0, 0);
  sem_init(&completion, 0, 0);
  pthread_create(&thread, 0, run_timer, 0);
  sem_wait(&completion);
}
END
mv scheduler "$library_directory/libscheduler.so"
compile_c program -g "$library_directory/libscheduler.so" <<< 'int main(void) { wait_for_next_step(); }'
start_job 1 ./program
wait_until_idle
run_tgfs diagnose
expect_output '^stalled'
