#!/bin/bash
# With the defaults, every daemon stays below 256 MiB, whatever is read. `tgfs diagnose` of a node with 64 ranks, each
# with 64 threads of 100 frames, takes the node server to over 400 MiB: the samples of a round are outside the budget.
# With trigger=0 each rank has 4 threads.
trigger=1
. "$CASE_COMMON"
compile_c program -g -O1 -fno-inline << 'END'
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
pthread_barrier_t barrier;
int max_depth;
void wait_for_work(long index) {
  char path[32];
  pthread_barrier_wait(&barrier);
  sprintf(path, "ready.%d", getpid());
  if (index == 0) close(creat(path, 0644));
  for (;;) pause();
}
int descend_tree(int depth, long index) {
  volatile char scratch[64] = {depth};
  if (depth < max_depth) descend_tree(depth + 1, index); else wait_for_work(index);
  return scratch[0];
}
void* run_worker(void* index) { descend_tree(0, (long)index); }
int main(int count, char** arguments) {
  int thread_count = atoi(arguments[1]);
  max_depth = atoi(arguments[2]);
  pthread_t thread;
  pthread_barrier_init(&barrier, 0, thread_count);
  for (long index = 1; index < thread_count; index++) if (pthread_create(&thread, 0, run_worker, (void*)index)) abort();
  run_worker(0);
}
END
thread_count=4
if ((trigger)); then thread_count=64; fi
start_job 64 ./program "$thread_count" 100
wait_until has_files 64 'ready.*'
start_session
run_tgfs diagnose job
expect_at_most 'peak memory of the node server in MiB' 256 "$(get_memory_mib "$(get_daemon_pid login)" VmHWM)"
