#!/bin/bash
# Perf events are refused. A rank writes and closes a file of 8 MiB. It then alternates computation with a write of
# 3,000 bytes to its pseudoterminal, as under mpirun. No read of `stack` shortens one. trigger=0 leaves the file empty.
# expected_failure: race
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 -fno-inline -DTRIGGER="$trigger" << 'END'
#include <stdio.h>
#include <time.h>
#include <unistd.h>
static char buffer[3000];
long get_time_us(void) { struct timespec now; clock_gettime(CLOCK_MONOTONIC, &now); return now.tv_sec * 1000000 + now.tv_nsec / 1000; }
void compute_step(long duration_us) { for (long end_us = get_time_us() + duration_us; get_time_us() < end_us;); }
static char values[1 << 23];
int main(void) {
  FILE* file = fopen("restart", "w");
  if (TRIGGER) fwrite(values, sizeof values, 1, file);
  fclose(file);
  for (int index = 0; index < sizeof buffer; index++) buffer[index] = index % 20 == 19 ? '\n' : 'x';
  for (int step = 0;; step++) {
    compute_step(5000);
    ssize_t byte_count = write(1, buffer, sizeof buffer);
    if (byte_count != sizeof buffer) dprintf(2, "step %d: write returned %zd of %zu\n", step, byte_count, sizeof buffer);
  }
}
END
python3 - 2> short_writes << 'END' &
import os, subprocess, sys
reader, writer = os.openpty()
subprocess.Popen("./program", stdout=writer, env={"PMI_JOBID": "job", "PMI_RANK": "0", "PMI_SIZE": "1"})
os.read(reader, 65536)
open("ready", "w").close()
while os.read(reader, 65536):
    pass
END
wait_until has_files 1 ready
start_session_without_perf_events
run_command python3 -c 'import os, time, tgfs
deadline, read_count = time.monotonic() + 4, 0
with tgfs.Session() as session:
    while time.monotonic() < deadline and not os.path.getsize("short_writes"):
        session.read("jobs/job/@all/stack", timeout="1s")
        read_count += 1
        time.sleep(0.003)
print("read_count:", read_count)'
expect_status 0
expect_equal "short writes ($output)" '' "$(< short_writes)"
