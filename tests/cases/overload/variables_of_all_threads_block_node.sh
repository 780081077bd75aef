#!/bin/bash
# `resume` never waits for a read, and one client's read gives up no node for another client. A client reads `variables`
# of all threads of a stopped rank with 1,000 threads of 3,000 frames. The node server formats them in its event loop,
# also after the read's deadline, and misses its heartbeats. Another client's `resume` then fails in most runs, because
# the node is missing. In all runs the node server exceeds 1 GiB. With trigger=0 the client reads `stack` of the same
# threads.
# exclusive: yes
# expected_failure: strict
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
start_job 1 ./program 1000 3000
wait_until has_files 1 'ready.*'
wait_until_idle
start_session
node_pid=$(get_daemon_pid login)
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
file_name=stack
if ((trigger)); then file_name=variables; fi
tgfs read "jobs/job/@all/threads/@all:filter=count:timeout=8s/$file_name" | cut -c1-200 &
# Each of these resumes the rank, and the first one comes after the threads were captured.
sleep 2
for attempt in 1 2 3 4 5 6 7 8; do
  run_tgfs write jobs/job/@all/ctl resume
  echo "peak memory of the node server: $(get_memory_mib "$node_pid" VmHWM) MiB"
  check_known_issue expect_status 0
  sleep 1
done
check_known_issue expect_at_most 'peak memory of the node server in MiB' 256 "$(get_memory_mib "$node_pid" VmHWM)"
