#!/bin/bash
# A worker thread hits a breakpoint with a hold of 1 s, and a `stop` follows 5 ms later, before tgfs has noticed the
# hit. After an `ok` `stop`, the process stays stopped until `resume`, also when the hold expires.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 -fno-inline << 'END'
#include <pthread.h>
#include <unistd.h>
volatile long call_count;
void solve(void) { call_count++; }
void* run_worker(void* argument) { for (;; usleep(1000)) solve(); }
int main(void) { pthread_t thread; pthread_create(&thread, 0, run_worker, 0); pthread_join(thread, 0); }
END
start_job 1 ./program
start_session
for attempt in 1 2 3; do
  run_command python3 -c 'import sys, time, tgfs
with tgfs.Session() as session:
    session.write("jobs/job/@0/ctl", "break solve 1s")
    time.sleep(0.005 if sys.argv[1] == "1" else 0.5)
    print(session.write("jobs/job/@0/ctl", "stop"))' "$trigger"
  expect_status 0
  sleep 2
  expect_equal 'state 2 s after the `stop`' T "$(get_states "${rank_pids[0]}")"
  run_tgfs write jobs/job/0/ctl resume
done
