#!/bin/bash
# Two ranks have the same PID in separate containers. A wait for the shared mutex of the one that computes is not
# `hung`.
# user: root
. "$CASE_COMMON"
trigger=1
compile_c solver -g -O1 -fno-inline << 'END'
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
double field[1 << 16];
int main(void) {
  struct { pthread_mutex_t mutex; volatile int is_locked; }* shared =
      mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, open("shared", O_RDWR), 0);
  if (atoi(getenv("PMI_RANK")) == 0) {
    pthread_mutexattr_t attributes;
    pthread_mutexattr_init(&attributes);
    pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
    pthread_mutex_init(&shared->mutex, &attributes);
    pthread_mutex_lock(&shared->mutex);
    shared->is_locked = 1;
    for (long index = 0; index < 1L << 40; index++) field[index % (1 << 16)] += 0.37;
    return pthread_mutex_unlock(&shared->mutex);
  }
  while (!shared->is_locked) usleep(1000);
  close(creat("ready", 0644));
  pthread_mutex_lock(&shared->mutex);
}
END
truncate -s 4096 shared
container=()
((!trigger)) || container=(unshare --pid --fork --mount-proc)
start_job 2 "${container[@]}" ./solver
wait_until test -e ready
start_session
run_tgfs diagnose job
expect_output '^progressing'
