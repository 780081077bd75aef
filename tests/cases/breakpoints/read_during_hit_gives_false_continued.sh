#!/bin/bash
# One client releases each hit of `break solve`, while another reads a global structure of the rank. Nothing resumes the
# rank before that release, so `events` must have no `continued` or `stopped` within a hold.
# exclusive: yes
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 -fno-inline << 'END'
#include <pthread.h>
#include <stdlib.h>
#include <time.h>
struct { long step, cycle; } clock_state;
long get_time_us(void) { struct timespec now; clock_gettime(CLOCK_MONOTONIC, &now); return now.tv_sec * 1000000 + now.tv_nsec / 1000; }
void compute(long duration_us) { for (long end_us = get_time_us() + duration_us; get_time_us() < end_us;); }
void solve(void) { clock_state.step++; }
pthread_barrier_t barrier;
void* run_worker(void* is_main) {
  for (;;) {
    compute(1000 + rand() % 2000);
    pthread_barrier_wait(&barrier);
    if (is_main) solve();
  }
}
int main(void) {
  pthread_t thread;
  pthread_barrier_init(&barrier, 0, 2);
  pthread_create(&thread, 0, run_worker, 0);
  run_worker(&barrier);
}
END
cat > client.py << 'END'
import os, sys, threading, time, tgfs
def read_values(rank):
    session = tgfs.Session()
    while True: session.read(f"jobs/job/@{rank}/{sys.argv[1]}")
def release_hits(rank):
    session, control = tgfs.Session(), f"jobs/job/@{rank}/ctl"
    events = session.open(f"jobs/job/@{rank}/events", timeout="2s")
    session.write(control, "break solve 1m hit")
    for hit_count in range(10**9):
        kinds = []
        while "breakpoint" not in kinds: kinds += [event.kind for event in events.read().events]
        if kinds[-1] != "breakpoint" or "stopped" in kinds:
            kinds += [event.kind for event in events.read().events]
            print(f"false events at hit {hit_count} of rank {rank}:", *kinds, flush=True)
            os._exit(0)
        time.sleep(0.002)
        session.write(control, "release hit")
for rank in range(2):
    for function in read_values, release_hits: threading.Thread(target=function, args=(rank,), daemon=True).start()
time.sleep(42)
os._exit(0)
END
start_job 2 ./program
start_session
run_command python3 client.py "$( ((trigger)) && echo values/clock_state || echo cmdline)"
expect_status 0
reject_output Traceback
reject_output 'false events'
