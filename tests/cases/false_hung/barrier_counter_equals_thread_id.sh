#!/bin/bash
# A process-shared barrier whose counter equals the waiter's thread ID is no deadlock.
. "$CASE_COMMON"
trigger=1
compile_c solver -g -O1 -DEXTRA_STEP_COUNT=$((1 - trigger)) << 'END'
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
double field[1 << 16];
int main(void) {
  struct { pthread_barrier_t barrier; volatile int step_count; }* shared =
      mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, open("shared", O_RDWR), 0);
  int rank = atoi(getenv("PMI_RANK"));
  if (rank == 0) {
    pthread_barrierattr_t attributes;
    if (getpid() % 2) return 1;  // The counter grows by 2 in each step.
    pthread_barrierattr_init(&attributes);
    pthread_barrierattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
    pthread_barrier_init(&shared->barrier, &attributes, 2);
    shared->step_count = getpid() / 2 + EXTRA_STEP_COUNT;
  }
  while (shared->step_count == 0) usleep(1000);
  for (int step = 0; step < shared->step_count; step++) pthread_barrier_wait(&shared->barrier);
  puts("ready"); fflush(stdout);
  for (long index = 0; rank == 1 && index < 1L << 40; index++) field[index % (1 << 16)] += 0.37;
  pthread_barrier_wait(&shared->barrier);
}
END
truncate -s 4096 shared
for ((attempt = 0; attempt < 10; attempt++)); do
  start_rank 0 2 ./solver >> ready
  ((rank_pids[-1] % 2)) || break
  wait "${rank_pids[-1]}" || true
done
start_rank 1 2 ./solver >> ready
wait_until has_lines 2 ready
run_tgfs diagnose job --timeout 20s
expect_output '^progressing'
