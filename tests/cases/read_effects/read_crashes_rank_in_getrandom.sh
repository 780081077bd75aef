#!/bin/bash
# Perf events are refused, as on Debian and in Docker. Each rank alternates computation with a `getrandom` of 1 MiB, and
# clients read the stacks. No read ends a rank. With trigger=0 the ranks only compute.
# A second stop before the thread has returned to user mode takes the restarted call's number in rax, 318, for a short count,
# and moves rip back by another 2 bytes, into the middle of an instruction.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 -fno-inline -DTRIGGER="$trigger" << 'END'
#include <sys/random.h>
#include <time.h>
static char buffer[1 << 20];
long get_time_us(void) { struct timespec now; clock_gettime(CLOCK_MONOTONIC, &now); return now.tv_sec * 1000000 + now.tv_nsec / 1000; }
void compute_step(long duration_us) { for (long end_us = get_time_us() + duration_us; get_time_us() < end_us;); }
int main(void) {
  for (;;) {
    compute_step(1000);
    if (TRIGGER) getrandom(buffer, sizeof buffer, 0);
  }
}
END
start_session_without_perf_events
cat > read_stacks.py << 'END'
import subprocess, threading, time, tgfs
ranks = [subprocess.Popen("./program", env={"PMI_JOBID": "job", "PMI_RANK": str(rank)}) for rank in range(2)]
deadline, results = time.monotonic() + 4, []
def read_repeatedly(name):
    with tgfs.Session() as session:
        while time.monotonic() < deadline and all(rank.poll() is None for rank in ranks):
            results.append(session.read(f"jobs/job/@all/{name}", timeout="1s").is_complete)
readers = [threading.Thread(target=read_repeatedly, args=(name,)) for name in ("stack", "thread_stacks", "stack_source", "native_stack", "native_thread_stacks", "registers")]
for reader in readers:
    reader.start()
for reader in readers:
    reader.join()
print("read count:", len(results), "exit statuses:", [rank.poll() for rank in ranks])
END
run_command python3 read_stacks.py
expect_output 'exit statuses: \[None, None\]'
