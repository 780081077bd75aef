#!/bin/bash
# A job appends numbered lines while `> GROUP` commits. The new content must be followed by every line that the job has
# appended since the open. With trigger=0 the job is stopped during each commit.
# user: root
# expected_failure: race
. "$CASE_COMMON"
trigger=1
mkdir export
start_mounted_session --simulate 1 --export "data=$PWD/export:rw"
compile_c job << 'END'
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  int descriptor = open("export/log", O_WRONLY | O_CREAT | O_APPEND, 0644);
  for (long number = 0;; ++number) dprintf(descriptor, "%015ld\n", number);
}
END
./job &
run_command python3 - $! $trigger << 'END'
import os, signal, sys, time
job_pid, trigger = map(int, sys.argv[1:])
def stop_job():
    os.kill(job_pid, signal.SIGSTOP)
    while open(f"/proc/{job_pid}/stat").read().split()[2] != "T":
        time.sleep(0.001)
time.sleep(0.1)
gap_count = 0
for _ in range(40):
    stop_job()
    descriptor = os.open("mnt/nodes/@all/files/data/log", os.O_WRONLY | os.O_TRUNC)
    os.write(descriptor, b"the new content\n")
    last_number = int(open("export/log").read().split()[-1])
    os.kill(job_pid, signal.SIGCONT)
    time.sleep(0.01)
    if not trigger:
        stop_job()
    os.close(descriptor)
    os.kill(job_pid, signal.SIGCONT)
    time.sleep(0.02)
    stop_job()
    lines = open("export/log").read().splitlines()[1:]
    gap_count += lines != [f"{last_number + 1 + index:015}" for index in range(len(lines))]
print(gap_count)
END
check_known_issue expect_status 0
check_known_issue expect_equal 'commits of 40 that lost a line' 0 "$output"
