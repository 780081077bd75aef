#!/bin/bash
# Ranks that wait for a GPU are one class whatever the driver does, and are never hung. The driver is a mock.
. "$CASE_COMMON"
compile_c libcuda.so.1 -shared -fPIC -s -Wl,-soname,libcuda.so.1 << 'END'
#include <pthread.h>
#include <sched.h>
#include <stdlib.h>
#include <unistd.h>
static void spin(int depth) { if (depth > 0) spin(depth - 1); else sched_yield(); }
static void wait_for_device(void) {
  static pthread_cond_t condition; static pthread_mutex_t mutex;
  if (getenv("BLOCKING_SYNC")) pthread_cond_wait(&condition, &mutex);
  for (int depth = atoi(getenv("PMI_RANK"));; depth++) spin(depth % 8);
}
void cuStreamSynchronize(void) { wait_for_device(); }
int cuEventQuery(void) { for (int count = 0; count < 1000; count++) spin(count % 8); return 1; }
void (*cuGetProcAddress(void))(void) { return wait_for_device; }
END
compile_c program -g ./libcuda.so.1 -Wl,-rpath,"$PWD" << 'END'
#include <stdio.h>
#include <string.h>
#include <unistd.h>
void (*cuGetProcAddress(void))(void);
void load_batch(void) { int ends[2]; pipe(ends); read(ends[0], ends, 1); }
int main(int count, char** arguments) {
  puts("started"); fflush(stdout);
  if (!strcmp(arguments[1], "synchronize")) cuStreamSynchronize();
  if (!strcmp(arguments[1], "query")) while (cuEventQuery()) {}
  if (!strcmp(arguments[1], "unnamed")) cuGetProcAddress()();
  load_batch();
}
END
start_session
check_job() { # Usage: check_job NAME CALL [NAME=VALUE] MODE
  job_name=$1 rank_pids=()
  for rank in 0 1 3; do start_rank $rank 4 "${@:3:$#-3}" ./program "${@: -1}" >> "$job_name.log"; done
  start_rank 2 4 ./program load >> "$job_name.log"
  wait_until has_lines 4 "$job_name.log"
  wait_until eval "read_stacks; has_output ';main;$2[^;]* 3$'"
  run_tgfs diagnose "$job_name" --samples 4 --interval 100ms
  expect_output '^stalled'
  expect_output '^Suspect 1  \[1 rank: 2\]'
  expect_output '^Hosts of the suspects: login$'
  expect_output '\[3 ranks: 0-1,3\]  the work of the device'
  kill -KILL "${rank_pids[@]}"
}
check_job spinning cuStreamSynchronize synchronize
check_job blocking cuStreamSynchronize BLOCKING_SYNC=1 synchronize
check_job polling cuEventQuery query
check_job unnamed '\[libcuda.so.1' unnamed
