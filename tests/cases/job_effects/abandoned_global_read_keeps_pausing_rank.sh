#!/bin/bash
# A rank has 600 threads that sleep briefly. A read of a global structure is ended with Ctrl-C after 0.5 s. From 1 s
# later on, no thread of the rank may be traced and paused for that read.
# exclusive: yes
. "$CASE_COMMON"
trigger=1
compile_c program -g << 'END'
#include <pthread.h>
#include <unistd.h>
struct { long step, cycle; } clock_state;
void* poll_queue(void* argument) { while (access("may_poll", F_OK)) sleep(1); for (;;) usleep(20); }
int main(void) {
  pthread_t thread;
  for (int index = 0; index < 600; index++) pthread_create(&thread, 0, poll_queue, 0);
  for (;;) pause();
}
END
cat > client.py << 'END'
import glob, signal, subprocess, sys, time
pid, expression = sys.argv[1:]
paths = glob.glob(f"/proc/{pid}/task/*/status")[::10]
for attempt in range(3):
    reader = subprocess.Popen(["tgfs", "read", f"jobs/job/@0:timeout=60s/values/{expression}"], stdout=subprocess.DEVNULL)
    time.sleep(0.5)
    reader.send_signal(signal.SIGINT)
    reader.wait()
    end_time = time.monotonic()
    time.sleep(1)
    while time.monotonic() < end_time + 8:
        check_time = time.monotonic()
        if any("TracerPid:\t0\n" not in open(path).read() for path in paths):
            sys.exit(print(f"a thread is traced {check_time - end_time:.1f} s after the exit of the reader"))
END
start_job 1 ./program
start_session
run_tgfs read jobs/job/@0:timeout=20s/values/clock_state
touch may_poll
sleep 1.5
output=$(python3 client.py "${rank_pids[0]}" "$( ((trigger)) && echo clock_state || echo ::clock_state.step)")
reject_output 'is traced'
