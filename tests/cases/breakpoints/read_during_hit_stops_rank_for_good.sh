#!/bin/bash
# A client keeps reading the variables of a worker thread, while the main thread hits `break solve 2s`. That thread has
# a low priority and a busy core, which widens the race. Each hit is a lease, so `release` or its expiry must resume the
# rank, and no read changes that.
# exclusive: yes
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 -fno-inline << 'END'
#include <pthread.h>
#include <sched.h>
#include <stdlib.h>
#include <unistd.h>
long step;
void solve(void) { step++; }
void* run_worker(void* is_main) {
  for (;;) {
    for (volatile long count = rand() % 1000000; count > 0; count--);
    if (is_main) solve();
  }
}
int main(int argument_count, char** arguments) {
  system("true");  // The tracer attaches to all threads of a process that has had a child.
  pthread_t thread;
  pthread_create(&thread, 0, run_worker, 0);
  cpu_set_t cpus = {0};
  CPU_SET(atoi(arguments[1]), &cpus);
  sched_setaffinity(0, sizeof cpus, &cpus);
  sched_setscheduler(0, SCHED_BATCH, &(struct sched_param){0});
  nice(19);
  run_worker(&thread);
}
END
cat > client.py << 'END'
import os, sys, threading, time, tgfs
file_name, pid = sys.argv[1:]
def read_file():
    session = tgfs.Session()
    while True: session.read("jobs/job/@0/" + file_name)
def release_hits():
    session, control = tgfs.Session(), "jobs/job/@0/ctl"
    events = session.open("jobs/job/@0/events", timeout="1s")
    session.write(control, "break solve 2s hit")
    for hit_count in range(10**9):
        kinds = []
        while not {"breakpoint", "stopped"} & set(kinds): kinds += [event.kind for event in events.read().events]
        time.sleep(0.01)
        try: session.write(control, "release hit")
        except tgfs.WriteError as error:
            session.write(control, "clear")
            time.sleep(6)
            if open(f"/proc/{pid}/stat").read().split()[2] in "Tt":
                print(f"the rank is stopped 6 s after hit {hit_count}; events: {kinds}; release: {error.report.errors[0].error}", flush=True)
                os._exit(0)
            session.write(control, "break solve 2s hit")
for function in read_file, release_hits: threading.Thread(target=function, daemon=True).start()
time.sleep(70)
os._exit(0)
END
cpu=$(python3 -c 'import os; print(min(os.sched_getaffinity(0)))')
for index in 1 2 3; do taskset -c "$cpu" sh -c 'while :; do :; done' & done
start_job 1 ./program "$cpu"
start_session
output=$(python3 client.py "$( ((trigger)) && echo threads/1/variables || echo cmdline)" "${rank_pids[0]}" 2>&1)
reject_output 'is stopped|Traceback'
