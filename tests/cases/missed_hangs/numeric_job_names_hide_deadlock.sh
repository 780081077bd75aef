#!/bin/bash
# Two ranks of the job 1234567 read each other's FIFO. The job is `hung`, although the user has an
# unrelated job with the next number. With trigger=0 that job is named `other`.
. "$CASE_COMMON"
trigger=1
compile_c program -g << 'END'
#include <fcntl.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  int rank = atoi(getenv("PMI_RANK")), input, output;
  if (rank) { input = open("first", O_RDONLY); output = open("second", O_WRONLY); }
  else { output = open("first", O_WRONLY); input = open("second", O_RDONLY); }
  read(input, &output, 1);
}
END
mkfifo first second
if ((trigger)); then job_name=1234568; else job_name=other; fi
start_job 1 sleep 600
job_name=1234567
start_job 2 ./program
wait_until_idle
run_tgfs diagnose $job_name
expect_output '^hung'
