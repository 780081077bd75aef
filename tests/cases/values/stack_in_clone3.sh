#!/bin/bash
# A rank creates and joins threads in a loop. Each stack that ends in clone3 has pthread_create and its caller
# create_worker, or is marked as truncated.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O0 -fno-inline << 'END'
#include <pthread.h>
void* run_worker(void* argument) { return 0; }
void create_worker(pthread_t* thread) { pthread_create(thread, 0, run_worker, 0); }
int main(void) {
  pthread_t thread;
  for (int step = 0; step < 10000000; step++) { create_worker(&thread); pthread_join(thread, 0); }
}
END
start_job 1 ./program
start_session
if ((trigger)); then innermost_frame=clone3; else innermost_frame=pthread_create; fi
run_command python3 -c 'import collections, sys, time, tgfs
deadline, counts = time.monotonic() + 20, collections.Counter()
with tgfs.Session() as session:
    while time.monotonic() < deadline and counts.total() < 300:
        frames = session.read_bytes("jobs/job/0/stack").decode().splitlines()
        if sys.argv[1] in frames[-1]: counts[";".join(frames)] += 1
wrong = {stack: count for stack, count in counts.items()
         if "[truncated]" not in stack and not ("create_worker" in stack and "pthread_create" in stack)}
print("wrong_count:", sum(wrong.values()), "of", counts.total(), wrong or dict(counts))' $innermost_frame
expect_output '^wrong_count: 0 of [1-9]'
