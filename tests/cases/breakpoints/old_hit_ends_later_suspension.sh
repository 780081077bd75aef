#!/bin/bash
# A worker thread calls `solve` once, under `break solve 1s`, and a `resume` follows 5 ms later, before tgfs has noticed
# the hit. Two seconds later another program suspends the rank, as `scontrol suspend` does. That stop is no hit, and
# tgfs must not end it.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 -fno-inline << 'END'
#include <pthread.h>
#include <unistd.h>
volatile long step;
void solve(void) { step++; }
void* run_worker(void* argument) { while (access("may_call", F_OK)); solve(); for (;;) step++; }
int main(void) { pthread_t thread; pthread_create(&thread, 0, run_worker, 0); pthread_join(thread, 0); }
END
start_session
for attempt in 1 2 3; do
  job_name=job$attempt
  rm -f may_call
  start_job 1 ./program
  wait_until tgfs read "jobs/$job_name/0/status" > /dev/null
  run_command python3 -c 'import sys, time, tgfs
job, pid, trigger = sys.argv[1:]
with tgfs.Session() as session:
    session.write(f"jobs/{job}/@0/ctl", "break solve 1s")
    open("may_call", "w").close()
    while open(f"/proc/{pid}/stat").read().split()[2] != "T": pass
    time.sleep(0.005 if trigger == "1" else 0.3)
    session.write(f"jobs/{job}/@0/ctl", "resume")' "$job_name" "${rank_pids[-1]}" "$trigger"
  expect_status 0
  tgfs events "$job_name" > events.log &
  sleep 2
  kill -STOP "${rank_pids[-1]}"
  sleep 3
  expect_equal "state 3 s after the suspension, with the events <$(< events.log)>" T "$(get_states "${rank_pids[-1]}")"
  kill -KILL "${rank_pids[-1]}"
done
