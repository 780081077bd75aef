#!/bin/bash
# Rank 0 uses a default mutex as a semaphore, which its receiver thread unlocks when rank 1's result arrives.
# Rank 1 computes, and the job ends by itself, so it is not hung.
. "$CASE_COMMON"
trigger=1  # 0: the main thread joins the receiver instead.

compile_c program -g -O1 -DTRIGGER=$trigger << 'END'
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>
pthread_mutex_t result_mutex = PTHREAD_MUTEX_INITIALIZER;
double value = 0.3;
int channel;
void* receive_result(void* unused) {
  close(creat("ready", 0644));
  read(channel, &value, sizeof value);
  pthread_mutex_unlock(&result_mutex);
  return 0;
}
int main(void) {
  channel = open("channel", O_RDWR);
  if (atoi(getenv("PMI_RANK")) == 1) {
    while (access("finish", F_OK)) for (int index = 0; index < 50000000; index++) value = 3.9 * value * (1 - value);
    return write(channel, &value, sizeof value) < 0;
  }
  pthread_t thread;
  pthread_mutex_lock(&result_mutex);
  pthread_create(&thread, 0, receive_result, 0);
  if (TRIGGER) pthread_mutex_lock(&result_mutex);
  return pthread_join(thread, 0);
}
END
mkfifo channel
start_job 2 ./program
wait_until test -e ready
start_session
run_tgfs diagnose job
expect_output '^progressing, '
