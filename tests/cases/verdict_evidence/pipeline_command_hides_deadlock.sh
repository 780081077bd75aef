#!/bin/bash
# Two ranks are started by hand as `RANK=0 ./program | tee log`, in a shell with job control, and both deadlock on a
# mutex. `tee` is no part of a rank: it has none of its variables, and is not its descendant. The verdict is `hung`, and
# `tgfs watch` exits with 4.
# With trigger=0 the ranks write to their logs directly.
. "$CASE_COMMON"
trigger=1
compile_c program -g << 'EOF'
#include <pthread.h>
#include <stdio.h>
pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
int main(void) {
  puts("ready");
  fflush(stdout);
  pthread_mutex_lock(&mutex);
  pthread_mutex_lock(&mutex);
}
EOF
start_session
set -m
for rank in 0 1; do
  if ((trigger)); then
    PMI_JOBID=job PMI_RANK=$rank PMI_SIZE=2 ./program | tee "log.$rank" &
  else
    PMI_JOBID=job PMI_RANK=$rank PMI_SIZE=2 ./program > "log.$rank" &
  fi
  wait_until has_lines 1 "log.$rank"
done
set +m
wait_until_idle
run_tgfs diagnose job
expect_output '^hung'
run_tgfs watch job --after 2s
expect_status 4
