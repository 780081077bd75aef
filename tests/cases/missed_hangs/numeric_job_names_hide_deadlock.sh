#!/bin/bash
# Two ranks of the job 1234567 await each other's file lock. The job is `hung`, although the user has an
# unrelated job with the next number. With trigger=0 that job is named `other`.
. "$CASE_COMMON"
trigger=1
compile_c program -g << 'END'
#include <fcntl.h>
#include <stdlib.h>
#include <sys/file.h>
#include <unistd.h>
int main(void) {
  const int rank = atoi(getenv("PMI_RANK"));
  flock(creat(rank ? "lock.1" : "lock.0", 0644), LOCK_EX);
  close(open("barrier", rank ? O_RDONLY : O_WRONLY));
  flock(open(rank ? "lock.0" : "lock.1", O_RDONLY), LOCK_EX);
}
END
mkfifo barrier
if ((trigger)); then job_name=1234568; else job_name=other; fi
start_job 1 sleep 600
job_name=1234567
start_job 2 ./program
wait_until_idle
run_tgfs diagnose $job_name
expect_output '^hung'
